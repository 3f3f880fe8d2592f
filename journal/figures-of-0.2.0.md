# The figures of 0.2.0

**A record** of 0.2.0 on one machine: beside 0.3.0, and beside 0.1.0. [Performance](../docs/performance/one-machine.md) has today's figures.

The **main job** is a 4 KB JSON message sent, received and deleted in unbatched, signed calls, over 60,000 Zipf queues of 3,000
tenants. Every step is fsynced on two of three replicas, and every message is checked. CPU is that of all three nodes together.

## 0.3.0 beside 0.2.0

This is `f1852861`, with TLS and encryption. Three nodes had 21 cores of a virtual machine on a shared host, and one generator of nine threads the other 11. The builds took turns, all three runs are shown in order, and every check passed.
The host withheld cores during the first pair. `benchmarks/cost.sh` has the same loads. After the first three, each was timed for only 4 to 9 s, on at most 6,000 queues.

| Work | Build | Thousand messages/s | CPU a message, µs | Send p99, ms | Goal |
|---|---|---|---|---|---|
| A real node's rate | 0.2.0 | 17 | 462; 409; 393 | 5.5; 5.1; 5.0 | |
| | 0.3.0 | 17 | 358; 242; 229 | 22; 16; 16 | Half the CPU: **missed** |
| Three times that | 0.2.0 | 50 | 291; 289; 283 | 551; 168; 369 | |
| | 0.3.0 | 50 | 262; 253; 248 | 345; 219; 105 | 20 ms: **missed** |
| Saturated | 0.2.0 | 68; 70; 70 | 230; 222; 223 | 26; 25; 28 | |
| | 0.3.0 | 74; 72; 74 | 225; 235; 229 | 25; 26; 29 | 1.3 times the messages a core: **missed** |
| Batches on one queue | 0.2.0 | 48; 45; 49 | 125; 121; 139 | 49; 53; 55 | |
| | 0.3.0 | 65; 53; 57 | 124; 137; 128 | 30; 32; 32 | 1.5 times the rate: **missed** |
| Single calls on one queue | 0.2.0 | 40; 41; 37 | 237; 235; 252 | 9.8; 8.2; 10 | |
| | 0.3.0 | 35; 33; 32 | 245; 254; 270 | 10; 12; 13 | **Slower** |

At 50,000 a second, nine threads of the generator [fall behind by themselves](what-is-left-in-the-tail.md#at-50000-a-second-on-a-quiet-machine). With eleven, one run of ten minutes from a fresh start had a send p99 of 14 ms and a p99.9 of 46,
on a slightly earlier build with tracing. `BENCH_ARGS="--threads 11" benchmarks/cost.sh ten-minutes` has that load.

Other work at 17,000 a second should gain 1.5 times:

| Work | 0.2.0, µs a message | 0.3.0 | Gain of the median |
|---|---|---|--:|
| Standing long polls | 418; 398; 338 | 235; 227; 211 | 1.75 |
| FIFO | 430; 394; 360 | 211; 264; 228 | 1.72 |
| Mixed sizes | 348; 431; 414 | 290; 245; 267 | 1.55 |
| Attributes | 407; 411; 354 | 267; 265; 278 | 1.53 |
| The Query protocol | 359; 408; 396 | 259; 274; 276 | **1.44** |
| A cold backlog | 399; 350; 350 | 326; 316; 307 | **1.11** |

At 100 messages a second the median send took 2.0, 1.7 and 1.7 ms, and in 0.2.0 it took 4.4, 1.9 and 1.6.
A busy node [spends latency to save CPU](../docs/internals/threads.md): at a real node's rate the median send takes 8.5 ms, where it took 3.

## 0.2.0 against its goals

All figures from here on are of `86ee95a3`, or of 0.1.0 beside it. The changes of [0.2.0](what-the-fixes-cost.md) cost the main job nothing that could be measured. The journal's figures for [peers](peers-in-0.1.0.md), [features](feature-costs-in-0.1.0.md), [idle nodes and other calls](limits-in-0.1.0.md) and [latency against load](main-job-in-0.1.0.md) are of 0.1.0.
[Separate machines](../docs/performance/separate-machines.md) have their own page.

Ratios are of medians, against 0.1.0. [The journal](rebuilding-the-data-path.md#where-the-rest-is) accounts for the main job's remaining CPU.

| Work | Goal | Result | Verdict |
|---|---|---|---|
| Main job at saturation | 2.5 times the messages a core, and twice the rate | 1.44 and 1.43 times | **Missed** |
| Main job at 17,000 a second | 2.5 times less CPU; send p99 5 ms | 1.91 times; 5.2 ms | **Missed** |
| The same with TLS | The same | 1.42 times; 5.9 ms | **Missed** |
| Ten minutes | 1.5 times the old peak; send p99 10 ms and p99.9 25; send to receive p99 20 | 1.29 times; 119 and 302 ms; 143 | **Missed** |
| The collector's pauses in those | 2 ms | Up to 42 ms | **Missed** |
| Allocation | 1 KB a message | 540 bytes | Met |
| Batches of 10, incompressible | Half the CPU, at the disk's limit or past Kafka without fsync | 3% less; 139,077 a second | **Missed.** The disk's limit and Kafka were not measured with it. |
| One queue, single calls | Twice the rate | 1.19 times | **Missed** |
| One queue in batches | Twice the rate | 0.67 times | **Missed, and slower than 0.1.0** |
| [Seven other kinds of work](#other-kinds-of-work) | 1.5 times the messages a core | 1.01 to 1.68 times | **Missed** in four, and within the host's drift in three |
| 222 million messages on a node | 4 GB; serving 10 s after SIGKILL; main job within 10% | 3,120 MiB; 9.3 s; 9.6% more CPU | Met, the last two narrowly |

## Hardware and method

Three nodes with default settings and the generator share one AMD EPYC virtual machine with one virtual disk, and talk over loopback. It has 32 cores and 125 GiB, unless a section says 8.
[Benchmarking](../docs/internals/benchmarking.md) says what is counted and checked. No run lost, duplicated or changed a message.

**The hosts are shared, and their speed can vary twofold within an hour.** So the two builds took turns, three times each, on fresh clusters and under the same generator, and all three runs are shown in order.
The generator was that of 0.1.0, except for the deep backlog and for options that it lacks. Its own CPU shows the host's state: 99 to 113 µs a message in the main job's closed loop on 32 cores, where a quiet host has given 51.

`benchmarks/headline.sh` repeats a run, given its options. A run timed 8 s after 25 s of warm-up, or after 12 s for batches and one queue. On 8 cores it timed 12 s after 30.
Only the ten-minute run fills the dedup window and retires records.

## Rates

| Work | Build | Messages/s | CPU a message, µs | Send p99, ms |
|---|---|---|---|---|
| Main job, `--window 2048` | 0.1.0 | 69,344; 63,488; 64,281 | 277; 301; 299 | 34; 37; 35 |
| | This | 94,852; 80,596; 92,158 | 201; 229; 207 | 24; 28; 25 |
| Main job, `--rate 17000` | 0.1.0 | As offered | 702; 712; 702 | 4.9; 5.7; 8.9 |
| | This | As offered | 354; 438; 368 | 5.1; 6.8; 5.2 |
| The same with TLS | 0.1.0 | As offered | 743; 746; 735 | 7.9; 9.6; 6.4 |
| | This | As offered | 513; 523; 530 | 5.9; 5.9; 5.6 |
| Batches, `--batch 10 --body random --queues 1000 --window 4096` | 0.1.0 | 150,920; 136,669; 135,493 | 113; 121; 126 | 25; 26; 30 |
| | This | 141,724; 124,969; 139,077 | 112; 119; 117 | 24; **62**; 30 |
| One queue, `--queues 1 --tenants 1 --window 512` | 0.1.0 | 39,791; 33,119; 37,383 | 233; 273; 245 | 8.2; 10; 9.0 |
| | This | 39,227; 44,414; 46,588 | 176; 203; 199 | 9.6; 8.5; 8.1 |
| The same with `--batch 10 --body random --window 2048` | 0.1.0 | 86,057; 74,563; 76,757 | 90; 102; 101 | 17; 20; 18 |
| | This | **51,778; 50,943; 59,723** | 90; 92; 93 | **43; 45; 42** |

A lightly loaded node shares each wake-up and sync among fewer messages, so it spends more on each. One thread does all of a shard's work, so [widen](../docs/apps/wide-queues.md) a queue that needs more.

## Ten minutes

One run of the main job, with `--rate 82942 --warmup 40s --duration 600s`. That is 90% of this build's peak, since 1.5 times the old peak, 96,400, is beyond it. No attempt failed.

| Measure | Result |
|---|---|
| Messages a second, and CPU for each | 82,923, at 222 µs |
| Send p50 / p99 / p99.9 / slowest | 6.6 / 119 / 302 / 677 ms |
| Send to receive, the same | 9.6 / 143 / 338 / 755 ms |
| The median second's send p99 | 118 ms in the first minute, 47 in the fifth and 23 in the last |
| The collector's pauses, on each node | 54 to 57, with a median of 15 to 16 ms. The longest were 28, 36 and 42. |
| A node's peak resident memory | 2.5 GiB |

## Other kinds of work

Closed loops with `--window 1024`, on 8 cores. The goal for each is 1.5 times the messages a core of 0.1.0. The last column first divides each run's CPU by the generator's,
which cancels most of the host's drift. **By that column none meets the goal.**

| Work | Options | 0.1.0, µs a message | This build | Gain | By the generator |
|---|---|---|---|--:|--:|
| The main job, for comparison | | 265; 261; 239 | 215; 154; 144 | 1.69 | 1.43 |
| Attributes | `--attributes 5` | 325; 305; 361 | 197; 194; 187 | 1.68 | 1.44 |
| FIFO | `--fifo 1000` | 399; 399; 373 | 228; 247; 249 | 1.62 | 1.31 |
| Text beyond ASCII | `--body utf8` | 312; 275; 306 | 165; 196; 271 | 1.57 | 1.32 |
| The Query protocol | `--query` | 408; 348; 335 | 268; 263; 256 | **1.32** | 1.42 |
| Standing long polls for ten | `--queues 6000 --standing-polls 6300` | 298; 358; 274 | 265; 250; 225 | **1.19** | 1.20 |
| Mixed sizes | `--size-spread 1` | 299; 254; 269 | 230; 266; 189 | **1.17** | 1.31 |
| A cold backlog | See below | 94; 95; 88 | 80; 71; 76 | **1.24** | 1.16 |
| The same, on a slower machine | | 108; 121; 82 | 107; 111; 64 | **1.01** | 1.11 |

The backlog is `--mode fill`, then `--mode drain --window 2048`, with `--messages 1000000 --queues 1000 --batch 10 --body random`. The data files are dropped from the page cache in between, and only the drain is timed.

This build's send p99 was the higher in three of the 21 pairs that send: 99 against 67 ms with standing polls, 82 against 67 beyond ASCII, and 65 against 61 with mixed sizes. Its rate was the lower in the first and the last of those.

## Allocation

The main job in a closed loop on 8 cores allocates 538, 573 and 540 bytes a message over three nodes, and 1,027 with TLS. 0.1.0 allocates 53,600. Each figure is three times what one node's profile sampled in 20 s.

## A deep backlog

One run of `benchmarks/deep.sh 222000000`. One node took 222 million messages of 64 bytes at 1.15 million a second, with `memoryMb: 16384` for so large a dedup window, into 44,578 MiB of disk. It then got the default memory back.

| Dedup keys, worked out from the fill's rate | SIGKILL to ready and a first receive |
|---|---|
| 222 million, straight after the fill, which is more than the default memory admits | 15.9 s |
| About 63 million, the window of 200,000 sends a second, on a node that was idle | 9.3 s |

| Main job at 30,000 a second, two runs of 20 s | CPU a message, µs | Send p99, ms | Peak resident |
|---|---|---|---|
| Empty node | 164; 173 | 3.2; 3.2 | 1,375 MiB |
| Deep node | 181; 188 | 3.8; 3.3 | 3,120 MiB |

Their highest rates were not compared. On the deepest queue, of 19 million messages, a count took 1.9 ms and the purge 30 ms.

## Stalls

[Timing faults](timing-faults.md) has each fault's stall against its target, and names the builds.
