# What bounds the main job

**Today.** The data path that this entry measured has been [rebuilt](rebuilding-the-data-path.md), and its conclusion is withdrawn.

**This entry's conclusion, that the main job is near the machine's limit, was wrong.** A skeleton does the necessary work in 102 µs on a host where we take 266. Three steps were at fault:

- **A flat profile was read as no headroom.** It says only that the cost is spread. Thirteen parts of 6 to 27 µs can each be several times too dear.
- **The limit was never built.** "The physical limit" below prices a cache miss, and takes our number of misses as given. That number follows from the design.
- **Local changes were taken as a test of the design.** Each kept the path as long as it was, so their gaining nothing said nothing about a shorter one.

The measurements stand, as does the finding that most of the cost is the same for every call. [Removing the allocation](rebuilding-the-data-path.md) did not remove it.

## The problem
The goal is 100,000 unbatched messages a second at 200 µs each, with a send p99 of 20 ms. Ten minutes gave 94,692 at 207 µs, and the p99 held
only to 50,000. Two rounds of following the profile had gained nothing in the total, so we first looked for a way to measure 1%.

## Two ways to measure 1% on a noisy host
The same work costs from 180 to 330 µs here, depending on the neighbours, so runs one after the other say little.

- **Switches in one warm cluster.** A scratch build read its switches from a file. A script changed them every 0.6 s in random order, at a fixed
  rate, and summed the loops' and log writers' CPU. Fifteen rounds give about ±1%.
- **Clusters side by side,** for JVM options and whole builds: three or four at once on 12 cores, one loop a node, at 5,000 or 6,000 a second each.
  Their generators, which do the same work, agreed within 1% in the best runs and 5% in the worst.

Both ran while other work filled the machine's other 20 cores, so the microseconds below are about 1.5 times a quiet machine's.

## The profile
One node at 23,000 a second, after 400 s, with retirement and compaction at work.

| Part | Share |
|---|--:|
| Kernel: writing answers to clients | 15% |
| Kernel: reading sockets, writing to peers, waiting | 11% |
| Kernel: the log's writes and syncs | 6% |
| Gateway: MD5, SHA-256 and LZ4 | 8% |
| Gateway: all else | 16% |
| Netty and the links | 8% |
| Routing | 6% |
| Stream, state store, engine, storage and Raft | 4 to 6% each |
| RocksDB's threads, and the collector's | 3% and 1% |

Outside the kernel, no method of ours has 2%.

## The physical limit
A chain of dependent loads takes 15 ns a step in 1 MB of memory, and **170 ns in 4 MB** (190 to 490 ns in 64 MB to 1 GB). The third-level cache is
shared with the host's other guests, and was of no use when we measured it. A call comes back from its shard after milliseconds, by when its
objects, its connection and its socket have left the 1 MB cache. We infer that misses, and not instructions, set the cost. The machine has no
counters to confirm it, but it fits everything below.

The generator only signs, writes, reads and compares, and needs 65 µs a message on a quiet machine. A gateway must do at least the mirror of that.

## Attempts
| Change | CPU, against none | Verdict |
|---|---|---|
| One read buffer a loop, large enough for any usual request | 1.000 and 1.004 | Dropped |
| A turn's answers written together at its end | 1.014 and 0.991 | Dropped |
| A turn's requests all read before any is served | 0.997 | Dropped |
| Answers written to the socket without Netty's pipeline | 1.001 | Dropped |
| Followers apply 32 entries at a time | 0.985 and 1.011 | Dropped |
| Those five together | 0.999 and 0.989 | Dropped |
| Turns of 1.2 ms, and of 0.3 ms, against 0.6 | 1.001, and 1.051 | 0.6 stays |
| 0.4 ms between syncs | 1.036 | Dropped. More calls under way are colder calls. |
| Less inlining; much less | 1.011; 1.058 | Dropped |
| The parallel collector, for its cheaper barrier | 0.991 | Dropped |
| Ordinary object headers; other allocation prefetches; AVX2 with wider type profiles | 0.996; 0.999; 0.992 | Dropped |
| The signing key kept with its secret, and two stages fewer in a call's futures | 0.991 | Kept: it is less code |
| For scale: 600 queues, not 60,000 | 0.94 | |
| For scale: bodies of 200 bytes, not 4 KB | 0.92 | |

We had blamed cold queues and copies of bodies. The last two rows say that both together are a seventh. The rest is the same for every call,
which is why batches of 10 cost under half.

## A quiet host, for twenty minutes
On one morning the same closed loop gave 124,228 a second at 139 µs, and 75 minutes later 65,000 at 290. The generator's cost rose with it, from 51 to 95 µs. The guest had
its huge pages throughout, and in the slow state a dependent load in 16 MB took 165 to 200 ns. So half of the cost that three rounds had chased was the neighbours'.

While it lasted, 100,000 a second held for ten minutes with a send p99 of 28 ms. We used the rest on the tail, one run of 16 s each:

| At 100,000 a second | CPU a message | Send p50 / p99 / p99.9, ms |
|---|--:|---|
| As shipped: G1, seven loops | 159 µs | 5.1 / 19 / 28 |
| Generational Shenandoah | 173 µs | 6.3 / 42 / 69 |
| ZGC | 171 µs | 6.2 / 29 / 61 |
| Six loops | 155 µs | 5.5 / 39 / 64 |
| Seven generator threads, not twelve | 155 µs | 4.5 / 1,656 / 1,944, of which the generator started 1,630 late |

We had expected a concurrent collector to win once there was CPU to spare for it. But the loops are 72% busy, so its 8% costs more in queueing than the pauses did.
A young pause is 6 ms twice a second: 2.5 ms for 27,000 dirty cards, and 1.8 ms to copy 15 MB. Over ten minutes a second's p99 drifts from 18 to 25 ms, as the dedup window fills and records retire.
Eight loops and ten collector threads were tried just as the host slowed, and nothing can be read from those runs. The last row explains the spikes once seen with eight generator threads only if
they too were late starts, which was not recorded.

Batches of 10 were not timed in that window. On the slow host they did 127,756 and 122,550 a second at 123 and 124 µs, and 132,529 with twice the window and twice the latency.
Earlier builds had done 149,165 and 168,621 on faster days, so we put the miss down to the host, but have not shown that.

## The tail
**Cores of their own (67f6e1d, removed by c0bb448).** On 12 cores that were 72% used, loops waited for a core 15 to 22% of the time. Pinning them from
outside, in alternation, took the messages under way from 534 to 342, and to 244 with the generator kept off their cores. So a busy loop was made to pin
itself, and to let go if that did not help. On 32 cores, at 85,000 offered, three alternating runs each did 65,914 to 79,890 a second without it and
70,202 to 78,470 with it, and loops waited as long. A second local trial also showed a gain only with the generator confined. What takes a loop's core is
the client thread that it has just woken, and a node has no say over that.

**Shorter scheduler slices** (`sched_setattr`, 0.1 or 0.2 ms) moved the median of a second's p99 from 24 to 20 and 22 ms in one trial, and from 21 to 23 and 26 in the next.

**Warming the heap (kept).** A young collection that copied 12 MB took 32 ms, and over half of its CPU was the kernel's: the old generation was growing into
memory that the host had yet to provide. `HeapWarmer` takes those faults 64 MB ahead, on another thread. Side by side, 70 pauses each:

| | Median | 90th percentile | Longest |
|---|--:|--:|--:|
| Without | 16.1 ms | 35.7 | 77.5 |
| With | 11.7 ms | 17.9 | 45.8 |

**Evening out the loops (kept).** The loop with the busiest queue ran at 78% beside others at 61%, and most calls pass several loops. A loop above 65% that is
8 points over the others now gives up clients. At first it closed their connections after an answer, and the loops then ran at 70 to 76%. But that costs a
client a handshake, so the open socket now moves to another loop instead. At saturation they are even without it.
Its effect on the p99 was not measured on its own.
