# Adding shards to a running cluster

**Decision.** `tideq shard add` appends empty shards in one write to the catalog. Their nodes found them as the founders did the first ones. A queue whose growing backlog would fill its shard's disks is widened.

**The problem.** `plannedNodes` fixed the number of shards for good, so a cluster founded on three nodes could load only eight evenly. And a stalled queue of 5,000 messages a second put 77 GB an hour on the same three disks, however empty the others were.

## Who must know of a shard, and when

The first design opened a shard for queues in a second write, once every node had the first. We dropped it before building it. A wiped node has an empty copy of the catalog whatever it once confirmed, so every reader must bear an unknown shard anyway.

| Reader | With a shard that its copy lacks |
|---|---|
| A router | Has nobody to ask, and holds the call until the copy has come. |
| A node with its data | Neither starts nor drops it. |
| The picker for new queues | Does not see it. It takes only shards that answer, so no stage says "ready". |
| A recall after an accepted loss | Must ask every shard that may have taken a move. So it waits until its copy shows that loss, which is later in the catalog than any shard that matters. |

All additions share one row, so that a copy cannot show shard 41 without shard 40. The request names the total and not the increase, so a repeat adds nothing and needs no note of the call.

## A founder that once lost its disk

The first version treated an added shard just like a founding one, and a test of three nodes that had each been wiped once never got a leader. A founder with no data is trusted only if its node has never had a doubt about its disk. That is right for a shard as old as the cluster, and too strict for a later one.

| Option | Verdict |
|---|---|
| Trust a founder of an added shard | A node wiped afterwards would found the shard again beside a replica that lags, and lose sends. |
| Found it on one node and add the others | That node has the same question to answer, and alone. |
| **Record each founder's doubts from before the shard existed** | Chosen. It is the old rule with a later starting point: a founding shard's record is "none". |

The count of unproven starts is left out of that record. An old snapshot would count up to the same number again, and pass. So a founder that has ever rebooted votes first in an election that all three join, and the command demands that all are up.

## Memory

Each node divides its caches by the founders' number of replicas when it starts, before it has read the catalog. To resize them while they run would touch every store. We bound the addition instead, at one and a half times those replicas. The shares that are so divided make under a sixth of a small node's budgets, so the excess is under a twelfth, by arithmetic. A cluster that has grown has far fewer replicas on each node, and is nowhere near the bound.

## Widening by depth

The meter that finds a busy queue elects one with over half of its shard's sends. A stalled queue needs far less: 360 messages a second fill 500 GB in four days, where the average shard takes 1,400. So the catalog's leader counts the queues of a deep shard instead, 64 at a time, and only while there is such a shard.

Widening by rate refuses a queue with a backlog, since new messages would overtake it. Here that is the price of taking sends at all. The thresholds are reasoned, and have been [tried once on real processes](a-deep-backlog.md#widening-by-depth-on-real-processes).

Not built: moving a queue to another shard. Old queues stay where they are, so added shards fill only as queues are made or widened. Weights then move the old shards apart.
