# A zone's return, and rebuilding a node

**Decision.** Catch-up and snapshots' bodies travel in pooled arrays. A stream's leader sends a snapshot when that is under half the size of the log. Groups catch up in turn, the returning node's own first.
A donor whose loop is late waits between steps, and a node that is being rebuilt takes no lead. Right of way is only for a healthy follower that cannot gain by itself.

**The first return that a cluster of one-core nodes meets still misses its targets.** Later ones can meet them.

All figures are single runs of `bin/stress`, with data in memory (tmpfs), on a machine whose other cores were busy. Every run that finished passed its checks.

## The problem
Nine nodes of one core took 18,000 messages a second, and a zone was cut off for 40 s. Its six peers then used 65 to 85% of their cores. Three separate things went wrong.

| When | What clients saw | Cause, and how we knew |
|---|---|---|
| At the clients' timeouts, 15 s in | 24% of the rate for 5 s, and sends of 6.2 s | The generator. It dialled 8,000 times a second, and its cores were full while nodes used 65%. |
| In the first seconds of the return | 64% of the rate | On a donor, `perf` gave 14% of the core to paging in new heap, 8% to log readers, and 7% to the compilers. |
| 7 s after it | Sends of 1.2 s | Six young collections in 5 s promoted over 140 MB. The three nodes that stalled were the three whose logs show a marking cycle in that second. |

We had expected leads to come back late. They were even after 14 s, of which the catch-up took 6 or 7, and steering's slots the rest.

## What each change gained
| Change | By itself |
|---|---|
| The generator shakes hands on threads of lower priority | The timeouts' worst second had 17,300 messages, and not 1,100. But its own stall had also limited its dialling: a later run fell to 6,400 there, and then ran out of files. |
| Pooled arrays, and a read-ahead that grows only when the sender waits | Three young collections on a donor, and no marking cycle. **Sends were no quicker:** 2.8 s, as the stall set clients dialling. |
| A snapshot where it is cheaper | After 30 s away, all streams were installed 6 s after the return, and a donor's readers used 4% of its core for 2 s, not 10% for 7. Leads were even in 10 s against 14 in one warm pair. |
| Groups in turn | In `CatchUpTest` the preferred group is level while the other has under a tenth. No gain showed on real nodes, where a lead waits up to 10 s for its slot. It is meant for deep backlogs, which have no cheap snapshot. |
| A late donor waits eight times its lateness, up to a tick | **No gain has been measured.** It is reasoned: a node at 85% has no fifth to spare. The run that was to isolate it ended early. |
| No right of way for a follower that gains unaided, or is on a sick node | Shown only in simulation, where bursts were refused and a slow disk set the pace. |

## What is left is the compiler, and dialling
One cluster met four cuts of 30 s in a row. The order counted for more than the switches.

| Cut | Cheaper snapshot | In turn, and waiting | Slowest send in the cut, ms | On return, ms | Worst 5 s | Even after |
|---|---|---|--:|--:|--:|--:|
| First | On | On | 5,341 | 3,260 | 63% | 15 s |
| Second | Off | On | 946 | 1,679 | 91% | Over 18 s |
| Third | Off | Off | 457 | 285 | 97% | 14 s |
| Fourth | On | On | 362 | 934 | 96% | 10 s |

In the fourth, one follower accused a healthy leader, and the busiest node ran a marking cycle.

A first return takes branches that were never taken. One node threw away 60 compiled methods in 6 s, among them those that read links and route calls, and the compiler then took 25 to 37% of a donor's only core for 3 s.
The stall that follows makes clients dial, which later cuts are spared, since the pools have grown.

| Every change, at 16,800 a second | Slowest send in the cut, ms | On return, ms | Worst 5 s | Even after |
|---|--:|--:|--:|--:|
| A first cut, of 40 s | 9,372 | 4,653 | 65% | 12 s |
| The same with stand-ins. A generator ran out of files, so nothing was checked. | At least 3,506 | At least 6,651 | | |
| The same with trap limits of 0 too | 6,095 | 3,457 | 80% | 10 s |
| A second cut of that cluster, of 15 s | 348 | 408 | 99% | 10 s |

So the trap limits alone are no cure. In four of five first cuts the generator dialled 5,000 to 8,000 times in the first second, and filled its own cores. The one run before it had threads for dialling did not, so those may be part of the cause.
A cut of five minutes was not run.

## Rebuilding a node
| Three nodes | Held | Rate | Live p99, calm and during | Bound by |
|---|--:|--:|--:|---|
| One core each, 4,000 a second, before | 2.8 GB | 85 MB/s | 12, 115 ms | |
| The same, with pooled arrays | 2.8 GB | 83 MB/s | 22, 475 ms | The new JVM: compilers took 40 to 58% of its core, and then its warm-up came on top |
| Three cores each, 8,000 a second, every change | 4.0 GB | 263 MB/s | 18, 70 ms | The log writer, at 70 to 93% of a core, mostly waiting for tmpfs to get fresh pages |
| The same, behind a link of 2 Gbit/s | 4.1 GB | 227 MB/s | 17, 26 ms | The link |

Rates count the directory's size, which includes one preallocated segment. So 227 MB/s is a little under 95% of that link.

**The roofline.** With the code compiled, the receiver's loop used a quarter of a core for about 200 MB/s, live replication included, so one loop could take 800. A donor's readers used a tenth of a core for 100 MB/s.
The best second had 600 MB/s. On real disks the donors' reads should bind first, since a shard's bodies lie scattered: 4 KB each makes 250,000 reads for a gigabyte. That was not measured.

A few gigabytes on one core time a JVM's start and not a rebuild, so the first two rows say nothing about an hour of it. They did show the node taking each lead as its shard became whole, and then passing three on as too slow.

**When the pinned log runs out,** nothing new was needed. Bodies stay from one snapshot to the next, so each round fetches only what was written during the last, and the rounds shrink as long as fetching is faster than writing. `RepairTest` now shows that.

Quicker steps uncovered an old fault. A new leader called a snapshot urgent before it knew the follower's room, and an exhausted replica spent its reserve within that one tick.
