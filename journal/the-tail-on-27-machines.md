# The tail, on 27 machines

**Finding.** No queue falls behind at the peak any more, disks fill evenly, and a deep rebuild ends. **Every target for latency was missed.** What is left of the tail comes from machines whose hosts take half their cores, and we shed those too slowly. A gather and a rolling restart had longer stalls than in the last round, on worse hosts.

## The questions for separate machines

[The last runs](the-brief-on-27-machines.md) held the peak's rate, and not its latency. Each question needs the peak as its background, and that takes 27 nodes of eight cores, 39 generators of four, and one machine for the store and the checker.

1. Why does the tail grow within 20 s of a gather's start, and which disks fill? Nobody traced that.
2. What stalls while a node is rebuilt on 2 billion messages, and does the rebuild end? Can one cut of them be stored and verified?
3. With nothing set by hand and every queue counted, what are the p99 and the slowest send of ten minutes at 150,000, beside a bare round trip?
4. What do a starved machine and a rolling restart cost?

The first two ran first, to be traced. All but the second ran again on the mended build.

## The machines

We kept the same ones for 115 minutes, and their hosts took ever more of them. **So no two rows below compare builds,** and each is one run.

| Minutes in | Cores stolen, of eight: median, 90th, last | A bare round trip on the median node: p50, p99 |
|--:|---|---|
| 5 | 0.6, 2.0, 4.9 | 5 ms, 39 ms |
| 95 | 0.8, 3.8, 4.1 | 14 ms, 102 ms |

In the later ten minutes seven of the 27 lost over two cores on average. The load was [the manual's](../docs/internals/benchmarking.md#the-runs-on-27-machines), over HTTP/2.

## Before: `f244538be`

| Case | Result | Cause |
|---|---|---|
| 165 s from a new cluster | p99 721 ms, slowest 6 s, 3,292 503s. The busiest queue was never widened, and kept up. | [Permits on stolen cores](permits-on-stolen-cores.md), and [ejections that were revoked](bugs/ejection-revoked-at-once.md) |
| 32 busy loops on one machine | Slowest 1.2 s | |
| A gather of 33 million, in its first 180 s | Slowest 21 s | [A slow follower set the pace](bugs/slow-follower-set-the-pace.md) |
| Then | Three disks full at a mean of 65%, and 9 million 503s. We ended it, so it was not checked. | [New queues crowded onto some shards](disks-that-fill-together.md) |

## On 2 billion: `49b41006d`

They had 16 bytes each, and were sent by the earlier build at 2.3 million a second, with 163,000 503s. All nodes then restarted on this one. It ran with a sampler of long turns.

| Case, under 150,000 a second | p99 | Slowest | 503s | Target |
|---|--:|--:|--:|---|
| The 110 s before the wipe, with the ramp | 328 ms | 2.8 s | 289 | |
| A node is wiped: the next 240 s | 311 ms | **5.0 s** | 1,537 | 2 s |
| Until it was whole, at most 481 s after the wipe | 127 to 279 ms in each 20 s | 2.5 s | 0 | |
| A rolling restart, in 470 s | 221 ms | **7.3 s** | 756 | 1 s, and no 503 |

All 174 million messages of the load passed their checks, and the 60,000 deep queues then counted 2,000,000,010, as the fill had sent.
The 5 s were [a second slow node that could not be ejected](bugs/one-slow-node-kept-the-next-in.md). The 7.3 s came as the first three nodes returned: a starved leader fed one of them, and its round trips rose to 630 ms. The other eight steps had no 503, and no send over 2.1 s.

**One cut of them** was stored within 290 s, with no load, on 16 MinIO servers. It had 85.4 GiB in 11,433 objects. `backup verify` read it in 469 s from one machine, and found it whole.
That first upload held loops for up to 330 ms in RocksDB's iterator, under `BodyUpload.findNew`. We take it to have been passing the deleted rows of the earlier load.

## After: `a8bb077d1`

One load ran for 36 minutes, from a new cluster. All its 320 million messages passed their checks, and so did the 33 million that were gathered and drained.

| Case | p50 | p99 | Slowest | 503s | Target |
|---|--:|--:|--:|--:|---|
| The ramp, and 45 s at the peak | 27 ms | 221 ms | 1.8 s | 1 | |
| The gather, 340 s | 53 ms | **31 s** | **80 s**, and 97 just after | **559,000** | No 503 |
| The drain, 320 s | 47 ms | 1.3 s | 6.6 s | 2,145 | |
| Ten minutes with backups | 41 ms | **459 ms** | **12 s** | 29,446 | 223 ms, 1 s |
| Of that, the busiest queue | 66 ms | 918 ms | 12 s | 2,005 | |
| 32 busy loops on one machine | 45 ms | 311 ms | **1.5 s**, as in the 20 s before | 0 | 1 s |
| A rolling restart, in 570 s | 39 ms | 426 ms | **16 s** | 16,398 | 1 s, and no 503 |

Four queues were widened within 70 s of the start. **At a mean of 70% the disks were 62 to 79% full,** and none refused a send. The mean went on to 75%, and one disk to 88% for a moment as the drain began.

**Our mistake.** The store and the history checker shared a disk, which filled 500 s into the ten minutes. The last 100 s so had no cut, and that history was cut short. A second recording covered the last two steps of the restart, and 250 s in all. It now [waits for no calm](../modules/harness/src/main/java/com/tidewell/tideq/harness/load/Recording.java), and found no violation in its 196,658 sends.

## Where the time goes

Those ten minutes.

| A send, in ms | Typical | Mean | Slowest 1% | Counted by |
|---|--:|--:|--:|---|
| **As its client saw it** | **41** | | **459** | All generators' histograms, from the intended time |
| **The limit:** two round trips and a sync, on the loaded machines | **23** | 38 | 112 or more | A byte to a node and back, 8.4; between nodes, 14.4; a synced write, 0.6 |
| Inside the node that was called | | 42 | | `tideq_call_duration_seconds` |
| Of that, waiting in a line | | 1.9 | | `tideq_flow_waited_seconds`, over all calls: 73% for a turn, 16% for credit, 11% for a leader |
| Of that, young collections | | 0.05 | | 0.12% of the time |

| The 27 machines | Half | 90% | The last |
|---|--:|--:|--:|
| Mean time of a send inside the node, ms | 41 | 98 | 129 |
| Cores in the node's loops | 1.51 | 1.88 | 2.13 |
| Its fullest loop | 0.62 | 0.70 | 0.71 |
| The tunnel's one thread | 0.61 | 0.70 | 0.74 |
| Loops that were ready, and waited for a core | 0.26 | 0.44 | 0.52 |
| **Cores taken by the host** | **0.84** | **3.84** | **4.11** |
| Idle cores | 3.5 | 4.2 | 5.1 |
| The disk's busy share, at 50 MB/s | 0.17 | 0.33 | 0.43 |

The typical send is within twice the limit, and the machines mostly wait, for each other's tunnels. **The last were last because their hosts took their cores.** The four whose sends took 71 to 129 ms had lost 3.0 to 4.1, and served only 1,300 to 3,500 sends a second. The five quickest had lost at most 0.7, and served 6,100 to 9,100.

## What stands in the way

| Target | What | The measurement |
|---|---|---|
| A p99 of twice a round trip's | A send needs two round trips, and at least one is to a slow machine whenever one leads. Weak nodes keep some leads. | The four worst still served 6% of the sends. The p99 was 4.1 times a round trip's. |
| No send over 1 s in calm | Spells of theft begin within 2 s and last 10 to 50. A node's share is cut [20 to 40 s into one](widening-with-a-reserve.md#machines-that-their-hosts-starve), and only a node that is three times slower is ejected. | Eight spells on eight nodes made nearly all the 503s. A bare round trip took up to 620 ms. We did not trace the 12 s. |
| A rolling restart | While one replica is away or catching up, every commit needs both others. If one is starved, no lead can go anywhere better, and the catch-up shares its tunnel. | The 16 s were all in three shards of nodes 4, 14 and 24, as 14 returned. Both others were ejected in turn, with round trips of 170 to 480 ms. Away from that minute the slowest took 5.5 s. |
| A gather with no 503 | 250,000 sends of 4 KB a second overload these machines, so many shards have two slow members. Leads then crowd onto the rest, up to ten shards on a node. | A bare round trip's p99 was 156 ms on the median machine at the end, and syncs took up to 1.9 s. There were 63 ejections. Whether allowing more of those at once made it worse is not known. |

A generator's 4,096 calls also come to wait for one slow shard, and its other queues then start late. That was 88% of the slow calls' time in the gather.

**To try next:** cut a share at once and briefly, by the time of a node's own sends. Stop a catch-up while its donor's commits wait. Have `can-stop` refuse while a partner is strained.

**Also seen.** Twelve trades of deep replicas began within seconds of the load's end, as the weights changed. One pin kept 6 GB of log on two nodes for three minutes of the rebuild.

## On one machine

`benchmarks/tail/`, on a quiet machine, with `8c09bfe9` and `5be34b569` in turn. Three cases ran side by side, on ten cores each. All runs passed their checks.

| Case | `8c09bfe9` | Now | Target |
|---|---|---|---|
| A queue 10 s after its widening, % of one that was created wide | 68; 46; 48 | 106; 97; 95 | 90: met |
| An open loop that outgrows its shard: worst p99 of 5 s, in s | 10.0; 17.8; 4.5 | 0.41; 0.36; 0.24 | 1: met |
| A kill and return: seconds with calls over 1 s, from the node's start | 5; 61; 17 | 22; 39; 18 | 5: **missed** |
| Its offered rate, which is 65% of that run's closed loop | 6,411; 7,309; 7,451 | 8,215; 8,053; 7,429 | |
| Its failed attempts, in thousands | 0.2; 181; 34 | 52; 113; 40 | |
| A hiccup of 0.15 s: slowest call of nine rounds, least, median and most, in s | 0.5, 1.7, 3.4 | 0.4, 1.4, 2.8 | 0.5: **missed** |
| Send p99 at 20,000 a second on six cores, over ten minutes, in ms | 2,228; 127; 74 | 1,507; 102; 74 | 20: **missed** |

For the last row the builds ran side by side, on one disk, and the host took 113, 18 and 3 s of CPU. That rate was 74 to 98% of their closed loop, and no single minute had a p99 under 39 ms. So [there is no room for any event](hiccups-and-handshakes.md#the-tail-at-20000-a-second). A message took 249 to 270 µs in both.

The widened queue had only 60,000 former keys. [Larger filters](filter-of-former-keys.md) take longer to arrive.

**The return and the hiccup show no gain here,** though [earlier](better-off-with-it.md) [runs](hiccups-and-handshakes.md) did. In five of six runs the two survivors had collapsed under dials before the third had even loaded, and no rule for its return can mend that. Three hiccups stalled with almost no dials, and were not traced.
