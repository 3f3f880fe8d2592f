# Balancing by measured load

## The problem

Every node led four shards, and that was called even. With 60,000 Zipf queues on 27 nodes the busiest leader then carries 3.0 times the mean, and 1.5 to 2.3 times once the largest
queues are widened (computed, not run). A cluster is as fast as that node.

## Weights, not readings

A planner that reads rates directly has a new input every round, and nothing proves that it stops. So measuring and planning are apart. Samples pass through a `Gauge`, and
only a lasting change is written to the catalog as a weight. The planner sees constants, under which every step lowers a sum, so it ends. This also gives every node the weights for placing
new queues, and a new catalog leader starts from them and not from counts, which would undo everything.

- **Shares, not rates.** A day's rise and fall then changes nothing. When traffic is too low to weigh, the weights stay.
- **A streak, not a moving average** (reasoned only). An average creeps through the dead band after a step, and each crossing would move leads again. Four samples on one side give one change.
- **Swings.** The wait doubles when a weight turns back. A load that swings every minute causes 6 changes in an hour, not 60 (`GaugeTest`).

## Leads alone are not enough

The first placement makes nine separate sets of three nodes, and a lead cannot leave its set. So replicas must move too. Moving a heavy replica one way would be undone by the rule for counts,
and memory is divided by the number of replicas. Replicas are therefore traded in pairs, judged on traffic and bytes together.

At first a node with one huge shard went on trading its lightest ones for still lighter: 976 moves on 999 nodes, for nothing. A trade must now shift 2% of a node, which left 564.

The busiest leader on 27 nodes, over 12 assignments of queues:

| Trade above | Least gain for a lead | Middle and worst | Replicas moved | Replica sets, from 9 |
|---|---|---|---|---|
| 110% (chosen) | 4% | 1.14, 1.17 | 6 to 28 | 15 to 33 |
| 105% | 4% | 1.11, 1.17 | 14 to 42 | 23 to 41 |
| 105% | 2% | 1.10, 1.14 | 14 to 42 | 23 to 41 |

Three points are not worth half as many moves again, and weights are only good to 10%. What is left comes from four leads a node being coarse, and from shards that alone exceed a node.
Automatic widening would remove the latter. We left it to the operator, since a width can never be lowered.

The first model of widening put new parts on random shards, and left a node at 1.66 on 81 nodes. That showed a real flaw: weights lag, so queues widened together
would all have picked the same light shards. Parts now avoid shards that have wide parts already.

## Cost

The survey existed; it gains a counter and a size for each replica, and the leader an addition for each call. One plan for 999 nodes and 3,996 shards with no queue widened took 26 ms on a busy machine, and
comes every 10 s. The searches have fixed bounds, and serve the busiest nodes first.

## On real processes

All on 12 cores shared with other work, so these say what moved and nothing of speed. 60,000 Zipf queues, and every message passed the generator's checks.

| Cluster | Load | What happened |
|---|---|---|
| 9 nodes, 36 shards | 3,500 a second, the first queue at width 3 | Within 23 s of the first weights, 18 changes of preferred leader and 4 trades. Then nothing moved for the remaining 80 s. Leaders carried 89 to 112% of the mean, with 2 to 6 shards each. No attempt failed. |
| 3 nodes, 32 shards | 4,000 a second for 200 s, beside the nine | One lead moved, once. The nodes were overloaded and answered 7,938 attempts with 503, so the samples were noisy. |
| The same, without the nine | The same | Two leads moved, once. The cores were still short, and 6,691 attempts got 503. |
| 9 nodes | 1,200 a second | Nothing: no shard reached the 500 a second at which weighing begins. |

In simulation, 9 nodes with 108 shards grew to 27 under light, even traffic in 17 s, to exactly 12 replicas and 4 leads each.

## A collision

The weights took catalog table 9 in the same minutes as the admin keys did. Both changes merged cleanly, and each table would have decoded the other's entries. A node now checks the numbers when it starts.
