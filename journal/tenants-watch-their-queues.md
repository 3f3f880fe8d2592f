# Tenants watch their own queues

**Decision.** A scrape asks each shard's leader about all the tenant's parts there, behind one barrier. History is a packed frame a minute for each shard, which the leader makes and replicas copy, in memory.

**The problem.** In a trial with about 1,500 busy queues, Prometheus held 374, and a queue with five stuck jobs had no series. Through a balancer, a tenant's queue showed in two of six fetches, since each node listed only what it led.
The only token showed every tenant, and the console could not say whether a backlog was growing. The options that lost below were reasoned about, not built.

## The scrape

| Option | Why not |
|---|---|
| A count for each queue | 60,000 calls for one page. |
| Ask every node for its census | 1,000 questions for 20 queues, and a deposed leader answers too. |
| CloudWatch's API | Three more protocols, and a store of time series behind them. |
| **One call for each shard, through the router** | Chosen. It has failover, turns by tenant and revocation for free. |

A shard that is down gives `tideq_queue_up 0` and no figures. Zeros would cancel an alert, and failing the page would blind a tenant to its other queues.
The router holds a call for 10 s, which is all of Prometheus's patience, so the scrape has a deadline of its own.

`sent` is the stream's sequence number. Receives and deletes could have been replicated too, at a change to the state's format and a write to a row for each message. They are counted in the view instead, from when its replica began to lead.
Counting from the replica's start would be wrong: the series goes from node to node, and any jump but a fall to near zero reads as a burst. For the same reason a wide queue has a series for each shard, and lapses are now forgotten with the lead.

The token is a hash of a key's secret, so it has no row in the catalog, and follows the key's prefix, rotation and revocation.

## The history

| Option | Why not |
|---|---|
| A ring of samples for each queue | 60,000 × 360 minutes × 28 bytes is 600 MB for six hours. |
| Records in the state store | It would outlive a full stop. But idle backlogs would write for ever, deleted queues would need more cleanup, and the pages would crowd the cache of leases. |
| Every replica samples for itself | Three times the work. A follower's leases do not lapse while its log is idle, its catch-up looks like traffic, and a rolling restart forgets everything. |
| **The leader makes one frame for all queues, and replicas copy frames** | Chosen. An idle, empty queue takes nothing, and a busy one about 10 bytes a frame. One mechanism serves followers, restarts and moved replicas. |

The heap's shares had 3 MB to spare by default. So history is a cache within the share for leases, and gives way by merging frames, which keeps totals and peaks.

**What it does badly.** With a kill or pause about every 12 s, 93 of 212 s were observed, since the open period goes with the lead. One minute's reading of depth was missing. The scrapes of that run were all right.

## Cost

A message pays three increments in an object that it touches anyway. In a profile of one node over three minutes, with 60,000 queues and only 1,500 messages of 512 bytes a second, 8 of 3,988 samples were in sampling or copying.

Comparing builds told nothing. They ran side by side on eight cores each, at 5,000 messages a second on 60,000 queues, and then changed places:

| Microseconds of CPU a message | Before | With history |
|---|--:|--:|
| On the first eight cores | 524 | 471 |
| On the others, where both builds fell behind | 536 | 594 |

[A record](figures-of-0.3.0.md) has the scrapes. Their means suggest 4% with every tenant scraping three nodes, but windows of one pace differ by more.
