# Packets between nodes

**Today.** Two-way links and pooled calls stay. `Timetable` is gone: see [Threads that follow load](threads-that-follow-load.md).

## The problem

27 nodes carried 63,732 unbatched messages a second, against a target of 150,000, and the machines' network took as much CPU as Tideq.
Counting segments with `ss -ti` (6 nodes on loopback, 1,000 messages a second) showed where the packets were:

| Segments a message | Clients' data | Clients' bare ACKs | Peers' data | Peers' bare ACKs |
|---|---|---|---|---|
| One-way links | 6.1 | 0.4 | 14.1 | 12.5 |
| Two-way bulk links, pooled calls | 6.1 | 0.5 | 12.8 | 3.7 |

Linux acknowledges a small segment at once when the connection has nothing going the other way. And with 27 nodes of 3 loops, a node's
calls were spread over 78 links, so nearly every frame held one.

## What was built

| Change | Why this form |
|---|---|
| **Two-way links** (peer protocol 2) | ACKs ride on the next frame back. `TCP_QUICKACK` on one-way links was only reasoned about: the kernel resets it, and late ACKs would stall a small congestion window for 40 ms. Urgent links became two-way after the count above. |
| **One link a pair of nodes for calls,** past four peers | By arithmetic, holding frames for 2 ms saves 22% of the packets at 430 messages a second a link, and 62% at 1,280. Replication keeps a link for each loop, since it goes to few peers and its TLS should not fall on one thread. |
| **`Timetable`** | Each frame puts a loop's next departure off by a quarter of its link's round trip, at most 0.2 ms for calls and 0.3 ms for the rest, and 4 ms in all. So there is no load to estimate, a quiet loop never waits, and loopback is never held. |
| **`ShardLanes`** | See the bugs below. |
| **`Tideq-Leader`** | A queue URL that names its leader would go stale, and most SDKs ignore its host. A header costs nothing to those who ignore it. |

## What each was worth

These rows are 27 nodes with a generator on each node's machine, in a closed loop. Settings were changed every 6 to 8 s within one run, and
the rate wandered by 5% on its own. So they show little, and we kept the middle setting. It came with `79952a9`, whose parent `3c93025` holds nothing back.

| Most a frame puts off: calls / rest | Packets out of one node | Messages/s, 3 loops on one of which all shards ran | Messages/s, 2 loops |
|---|---|---|---|
| Nothing held or pooled | 28,000 a second | 88,000 | 108,000 to 110,000 |
| 0.2 / 0.3 ms | 18,000 | 89,000 to 95,000 | 103,000 to 112,000 |
| 0.4 / 0.5 ms, turns of 1 ms | Not read | 93,000 to 99,000 | 103,000 to 110,000 |
| 0.8 / 1 ms, turns of 2 ms | 10,000 | | 112,000 to 114,000 |

Holding took a fast machine from 61% busy to 46%, and left the rate where it was: the slowest machine set it, and a saturated loop
batches by itself. With generators on machines of their own, all the changes together gave 95,887 a second. That run also had balancing by load,
wider hot queues, more generators and chosen machines, so the gain over 63,732 is not the transport's alone.

**Following leaders** halved the median (13 to 24 ms on 18 of 22 generators, against 29 to 38) and did not raise the ceiling: 93,346 a second,
with a p99 of seconds. A client that picks the least busy node spares a slow machine its gateway work, and one that follows leaders cannot.
At 75,000 offered, four generators fell behind while using twice their usual CPU. We think that they were closing and opening TLS connections
at their limit, as `NodePool` does when load shifts between nodes. That was not confirmed.

## Why the peak is still missed

A node's machine at 2,800 messages a second used 1.0 to 1.4 cores for Tideq, 0.5 to 0.6 for the tunnel, and about as much again for the host's relay of
its packets and for interrupts. Loops waited longer for a core than they ran (`schedstat`: 50 s against 38 s). Seen from outside, the median machine
was 92% busy. In a profile of a node, system calls were 32% of the samples, scheduling 13% and the TLS library 8%; no method of ours had over 1% to itself.
Client packets cannot be merged, and batches of 10, which do merge them, carry nearly four times as much.

Young collections took 17 to 150 ms on these busy cores, every 10 s. A call passes two nodes, so they alone keep the p99 above 20 ms.

## Bugs

| What happened | Cause | Fix |
|---|---|---|
| One loop of each node was twice as busy as the others. | A shard's loop was its number modulo the loops. With 27 nodes a node's shards are 9 apart, so with 3 loops all met on one. Every earlier run on 9 and 27 nodes had this. | `ShardLanes` deals them out from the first placement. |
| After growth, 28 calls waited 10 s and got 503, and a node kept going silent. | The new nodes had one loop and the old two. Both links of an old node were taken as the way back for the same loop, and each closed the other. | Only the link of the loop with the same number is taken. A review had found it first, in the code. The growth run was not repeated. |
| **Open.** In a cold cluster under a fill of 1.8 million a second, two nodes' calls stuck for over a minute, and their generators gave up. | Not found. The share of stuck calls fits one peer, and the slowest node was saturated, with its heap growing by 20 MB a second. It ended when those generators did, which would fit a link kept full by resends; it also fits a stuck link closing as idle. | None. Pausing a node ten times under a fill on loopback did not reproduce it, nor did the later fills of 850 million and 2 billion. [Three defects that fit it](one-slow-part.md#a-loop-that-is-fed-faster-than-it-works) were found and fixed later. |

## Holding frames longer, on 27 machines

Two clusters of 27 ran side by side in a closed loop, with generators on their own machines. A file read every 200 ms scaled the `Timetable`'s gaps and set a shortest turn. Each setting had 12 s, twice or three times.

| Gaps for calls / the rest; shortest turn | Thousands a second, 3 loops | 2 loops, on other machines |
|---|---|---|
| As shipped | 86.8 to 90.4 | 89.9 to 92.2 |
| 2× / 2× | 89.8, 93.9 | 92.0, 92.0 |
| 4× / 4× | 91.9, 92.9 | 93.2, 93.2 |
| 4× / 1× | 90.0, 90.9 | 92.8, 94.6 |
| 1× / 4× | 87.2, 87.9 | 89.0, 90.0 |
| 1× / 1×; 2 ms | 89.9, 91.2 | 87.4, 88.3 |
| 3× / 3×; 2 ms | 91.9, 92.2 | 87.4, 90.3 |

Four times the wait buys 3 to 4%, and two loops doubled the p99 of the loop. Neither was kept. Segments into a node fell by 14 to 20%, and those out of it hardly at all.
These machines cut what they send into packets of 1,400 bytes, so what is left is bytes: each receive's answer holds the whole body, uncompressed.

What did count was how many machines a generator calls. On 81 nodes, 33 generators that each called all of them got 143,752 a second, and 223,520 when each called three or so. The tunnel merges
packets for the same machine, and runs on one thread. For that reason 27 machines of 8 cores carried only about 126,000, with the tunnel's thread at up to 95% and over three cores idle.
