# A zone's return, and rebuilding a node

**Decision.** Catch-up and snapshots' bodies travel in pooled arrays. A stream's leader sends a snapshot when that is under half the size of the log. Groups catch up in turn, the returning node's own first.
A donor whose loop is late waits between steps, and a node that is being rebuilt takes no lead. Right of way is only for a healthy follower that cannot gain by itself.

**The first return that a cluster of one-core nodes meets still misses its targets.** Later ones can meet them. [A second look](#a-second-look-on-cores-of-its-own) has the newest figures.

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

## A second look, on cores of its own

The benchmark now had 16 cores to itself, but other work filled the other 16. One cluster was near its limit with six nodes at 15,000 a second, and minutes later did 36,900 with nine. So rows differ by the machine's speed as well as by their builds.
Each is one run, and a cluster's first cut unless it says otherwise. All passed their checks.

| Build | Rate | Cut, s | Slowest send in the cut, ms | On return, ms | Worst 5 s | Leaders accused | Even after |
|---|--:|--:|--:|--:|--:|--:|--:|
| As above | 17,000 | 40 | 19,137 | 32,768 | 50% | 2 | 15 s |
| [Background threads yield](who-gets-the-core.md) | 15,000 | 40 | 2,114 | 11,796 | 67% | 0 | 11 s |
| The respite and the window below | 15,000 | 40 | 3,359 | 1,122 | 98% | 0 | 8 s |
| That cluster's second cut | 15,000 | 15 | 573 | 1,245 | 99% | 0 | 8 s |
| Handshakes only in spare time, and a mended generator | 16,000 | 40 | 330 | 7,471 | 92% | 0 | 11 s |
| Classes initialised at the start | 15,000 | 300 | 7,569 | 2,916 | 89% | 0 | 10 s |

With every change, `CEILING=25000 benchmarks/stress.sh zone` ran once for each release. That ceiling was assumed, and is probably under this build's.

| At 15,000 a second | Cut, s | Slowest send in the cut, ms | On return, ms | Worst 5 s | Even after |
|---|--:|--:|--:|--:|--:|
| This build's first cut | 15 | 446 | 5,177 | 87% | 6 s |
| 0.2.0's | 15 | 6,750 | 2,474 | 63% | 12 s |
| This build's second | 40 | 414 | 169 | 99% | 7 s |
| 0.2.0's | 40 | 311 | 489 | 93% | 14 s |

**Six nodes at 60% of nine nodes' ceiling have a tenth to spare, at best.** Whatever takes more for half a second builds a line of 100 ms, and clients then dial thousands of connections.
The slowest sends are then those that wait for their own handshakes, as far as we can tell: they end newest first, as that line does, while the median is 10 to 100 ms. In the long cut that happened with no event at all.

### What a return took from a donor

| Cause | Share of its core in the first second | Cure |
|---|--:|---|
| Log readers. A state entry is small and is a read of its own, so a batch was 2,000 reads. The floor of 1.5 entries for each new one also ignored a late loop's rest. | 10 to 17% | A respite: for 15 s after a follower's return, a late leader owes no floor, and reads three pieces ahead. They then took 3 to 7%, but 11% in the half second before the loop was late. |
| The loop's own steps | 7 to 8% | The rest now follows the last second's lateness, since a nearly full loop is often on time. |
| The compilers | 10 to 15% | Lower priority, and fewer discarded methods |
| Paging in heap after a collection | Up to 16% | None |

The JVM's log named the discarded methods: the codecs of Raft's messages and of replies, and the look-up of a record's space. Trap limits do not cover a branch whose class was never loaded.
So a node now initialises its own classes first, which makes a start on one core 1 s slower. Six donors then met 6 such traps after a return, against 35. Those were different cuts, and no gain in latency could be told from the noise.
About 45 traps from type speculation are left. `-XX:-UseTypeSpeculation` was not tried.

**A mistake.** The first respite was for any follower that fell behind, began again after each snapshot, and its cap on reading ahead never ended. On a machine with five times as much work as cores, `bin/faults random` and `topics` then had followers that stayed behind for 90 s.
We did not prove that to be the cause, but a single read at a time had [starved followers before](catching-up-under-load.md#a-replica-that-stayed-behind). With the mended respite, both passed on eight cores of their own.

### A window for bodies

On 27 machines each move's snapshot raised its nodes' round trips from 10 ms to 60 or 100. A node had up to 32 MB of requests under way, which also made a donor's rest meaningless, since they all rested side by side.
`FetchWindow` now keeps about one request queued at each donor.

| Tried | Result |
|---|---|
| A target delay, as in LEDBAT | Reasoned only. Each of a node's eight flows would take the others' queue for distance, and add its own. |
| A request holds its place until its bodies have come | Bodies that every replica lacks are asked for over 7 s, one request at a time. `GapTest` timed out. It now leaves at the donor's first answer. |
| A first window of one request | Small snapshots took longer, and `BalancingTest` failed. It is four. |
| No least rate | A lucky first round trip and a lasting delay would leave 1 MB/s. It is now a request every 25 ms. |

Three nodes of two cores, on the disk, at 9,000 messages a second. One cluster rebuilt 2.3 GB four times, with the builds alternating. The window then still began at one request, and had no least rate.

| | Fixed window: MB/s, live p99 in ms | By delay |
|---|--:|--:|
| Behind a link of 2 Gbit/s | 151, 139 | 105, 74 |
| No limit | 131, 86 | 108, 61 |

So it trades a quarter of the speed for a third of the p99, and **both targets are missed**: the calm p99 was 17 ms, and the rebuild used 44% of the link. The donors' cores were the limit, at 160 to 190%.
Two nodes did the work of three, and the rebuild added 27% of a core for 65 MB/s. Nine nodes were not tried.

### A rolling restart

One node of nine was restarted, in four runs. No attempt failed in the last three, and the p99 was 17 to 30 ms. **The slowest calls were 1,384, 3,473, 1,204 and 3,817 ms,** against a target of 100.

| When | Slowest, ms | Cause |
|---|---|---|
| Its leads leave | Up to 251 | |
| It answers a survey before it answers its leaders | 1,204 | It counted as level, so a trade began, and gave the busiest node a snapshot. Mended. |
| It is away | 819 | One node's loop was full for 3 s. Not traced. |
| Its leads return | 204 to 3,817 | Its compiler takes 12 to 38% of its only core, and every client has to dial it. |
