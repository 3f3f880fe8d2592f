# Hiccups and handshakes

**Decision.** Waiting connections keep their order for 1.5 s, not 0.5. While a node's loops are under 80% busy, a thread of a low priority does the key exchanges. A thread whose calls wait elsewhere naps, where it spun for its background share.
That about halves the stall. **Both targets are missed:** 0.5 s after a hiccup of 0.15 s, and a send p99 of 20 ms at 20,000 a second on six cores.

**The problem.** Clients dial for each call that waits. After a stop of 0.15 s their handshakes waited on the fullest thread, newest first, so the first to dial waited for the whole crowd.

Unless said otherwise, three nodes with TLS and two loops each shared six cores of a virtual machine, whose host withheld cores at times. Builds took turns, three times each. Every message passed its checks.

## The result

All nodes stop for 0.15 s, four times in a run, and the generator has four cores. Two clusters ran side by side. The slowest send or delete, in ms:

| Offered | Build | Each stop | Median |
|--:|---|---|--:|
| 18,000 | `8c09bfe9` | 487, 885, 2,851, 2,916; 1,647, 3,015, 3,490, 2,507; 4,129, 2,490, 3,506, 2,851 | 2,851 |
| | New | 381, 1,090, 2,392, 999; 1,950, 453, **3,359**, 836; 1,819, 516, 651, 1,114 | 1,045 |
| 12,000 | `8c09bfe9` | 1,655, 815, 913, 1,106; 1,769, 844, 1,049, 668; 1,147, 827, 729, 1,139 | 981 |
| | New | 1,794, 643, 778, 565; 909, 791, 635, 428; 934, 1,065, 598, 430 | 711 |

Closed loops carried 20,500 to 29,000. The 3,359 had no dial. Of the stops at 18,000 that brought about 5,000 dials, the medians are 2,884 and 1,114.

## What each change gains

Switches in one cluster, at two thirds of its closed loop's rate, with eight cores for the generator. Stalls shorten as a cluster warms, so each is beside `8c09bfe9` in the same place of its runs. Medians of six, in ms:

| Setting | Slowest call | `8c09bfe9` |
|---|--:|--:|
| The order alone: a run's first stop | 4,194¹ | 3,916¹ |
| The order alone: its seventh | 1,376¹ | 2,785¹ |
| And two helpers, with 32 begun a turn | 1,544 | 2,507 |
| With 64 a turn | 1,356 | 2,483 |
| With 16 | 1,360 | 1,999 |
| Helpers at the loops' priority | 1,200 | 2,376 |
| **One helper** | 1,008 | 2,220 |

¹ Of three.

**The order gains most, and these runs cannot show that helpers add to it.** Six shared cores have little to spare, and a node of two loops may pass 80% in the storm. They stay since an earlier trial of helpers alone had 770 to 1,966 ms for 831 to 2,458, and a larger node has idle cores.
Why a run's first stop is the worst was not traced.

Helpers at the loops' priority could take half of a busy core, which [was unstable](handshakes-off-the-loops.md). A priority means nothing to a container's quota, so a full node uses no helper, and keeps [the loops' shares](handshakes.md).
Under a lasting overload the oldest has always waited over 1.5 s, so the newest still go first.

**Overload.** Three nodes of one core, twice their ceiling, one run on a busy machine: 86% of the ceiling, as [before](handshakes.md#the-second-form), with no new term. A stop of 0.7 s still took 6.2 s, half of it in the generator's dialler.
The old build had 64% and 12.3 s next, but the host then withheld cores, so that is no comparison. A kill and return under dialling clients was spoilt likewise. Overload was not run on nodes with idle cores.

Only reasoned about: whole handshakes on an event loop of their own, which saves no CPU, and key exchanges on the loops' unused threads, which cannot yield and later get their priority back.

## What stands in the way of 0.5 s

**CPU.** At 18,000 a second the stop brings 5,200 dials, at about [600 µs](handshakes-off-the-loops.md#what-a-connection-costs) each. That is 3.1 s of a core, and the backlog 0.7. The steady load leaves about 2.3 of the six cores, which gives 1.6 s. For 0.5 s a connection could cost about 100 µs.

A profile of one node, whose client dialled for every call, showed nothing to cut:

| Part | Of all samples |
|---|--:|
| ML-KEM | 18% |
| X25519 | 14% |
| The rest of the helper's work, with the signature | 8% |
| Session tickets | 2% |
| The loops' system calls, with the calls' own | 21% |

Resumption repeats the key exchange. Dropping its post-quantum part would save a fifth, and weaken what clients ask for.

## The tail at 20,000 a second

**0.4.1's fixes did not make it worse.** A step's p99 depends on whether a storm lands in it. The p99 of each 20 s, in ms, with the old handling of handshakes in both builds:

| Build | Steps with dials | Steps without |
|---|---|---|
| `8c09bfe9` | 1,245, 344 | 623, 51, 164, 57, 90, 29, 32 |
| With the fixes | 475, 164, 164 | 43, 37, 63, 35, 74, 25 |

We had suspected `Loop.wallMillis`. Its clocks are read once a step already, and the rest is a few comparisons.

**Even a usual tenth of a second is at the target,** so there is no room for any event. Visits of 7 s with a full pool, in turn. Each cell is the send p50, the p99 of the median tenth, and the visit's p99. These are the three runs of six in which the host withheld least:

| Setting | First run | Second | Third |
|---|---|---|---|
| As it is | 9 / 16 / 25; 39 / 76 / 918 | 12 / 20 / 30; 12 / 22 / 37 | 13 / 21 / 205; 14 / 25 / 45 |
| Loops in slices of 0.5 ms | 11 / 19 / 45; 14 / 25 / 885 | 11 / 20 / 35; 12 / 21 / 39 | 20 / 34 / 139; 14 / 24 / 47 |
| Each loop pinned to a core | 9 / 14 / 17 | 10 / 18 / 23 | 13 / 21 / 47 |
| `Linger`'s turns of 0.6 ms, for 1.1 | 7 / 12 / 66; 6 / 11 / 31 | 9 / 17 / 29; 6 / 12 / 16 | 10 / 19 / 28; 10 / 18 / 63 |

- **The clients' thread is 83 to 91% busy,** so a pause takes several times its length to work off. The shards' thread waits for a core for 6 to 13% of the time. Pinning helps, but nodes that share cores know nothing of each other.
- **Shorter turns gain a quarter or more,** for a few percent more CPU here, and presumably more at lower rates. They were left, since [a message's CPU](a-steady-cost.md) was not to rise, and the p99 still missed.
- **Young collections** take 11 to 31 ms, every 30 s or so on each node. A comparison with Shenandoah failed through a mistake in its script.
- **The stalls of seconds were the host's.** The run in which it withheld under 1 s of CPU had no visit over 39 ms. Those with 50 to 170 s had visits of 0.9 to 5.5 s.

A recording of 450 s at 8,000 a second on four cores found no other cause. One node had no safepoint but the collector's and the recorder's, and 11 deoptimisations. No method gained over 2% of the loops' samples once the sweep had begun.
In its slow tenths the loops did more of their ordinary work. Their sleeps of a millisecond ran to 49 ms.

**Ten minutes at 20,000 were not run,** for want of a quiet machine for that long.

## Two stalls on 27 machines

Both took 150 to 400 ms there, on hosts that withheld cores.

- **A checkpoint's page for a replica** holds its unapplied commands, and grew by doubling on the loop. For 1 MB of them a save allocated 3.8 MB, and now 2.1, since the page is sized first (`CheckpointerTest`). What that gains in time was not measured. The rest is the page, and the copy that the storage takes.
- **`ShardReader.list` walks all queues in one turn,** once a minute. It must meet a queue that is being deleted in just one of two tables, so it cannot simply be cut into steps. It is unchanged.

## Tests

`NewcomersTest.theCrowdOfAHiccupIsServedInOrderEvenByABusyLoop`, `anIdleCoreWorksOutWhatABusyLoopBegins`, and `BackgroundTest.aThreadWhoseCallsWaitElsewhereDoesNotSpinForItsShare` each fail without their change.
