# A deep backlog, measured

**Decision.** `benchmarks/backlog.py` takes three nodes through a backlog's life, and checks every message. What it and a fill on 27 machines showed changed the cold copy's priority, the shares for reading ahead, and where a widened queue's parts go.

## The table

Messages of 4 KB went singly to 3,000 Zipf queues, and cold files were dropped from the page cache twice a second. *Idle* is a machine of 32 cores, with 9.2 GB on each of three nodes of 8 GB, and one disk. *Busy* is four shared cores, with up to 3.75 GB and nodes of 2 GB. Each figure is one run.

| | Target | Measured | Where |
|---|--:|--:|---|
| Disk over live bytes, all unread | 1.2 | 1.01 | Idle |
| The same, 30% unread: once quiet; under load | 1.2 | 1.07; **2.25** | Busy, 1.7 GB |
| Copies of a body | 1.1 | 1.01 | Idle |
| [Bytes beside a body](bytes-beside-a-body.md) | 100 | 76, and 39 of pages: **missed** | Idle |
| Reads for each message of a paced drain | 0.1 | 0.048; **0.25** | Idle; busy |
| Live p99 beside a drain of 20,000 a second, with 30,000 live | Doubled | 57 to 238 ms: **missed** | Idle |
| Three voters, as a part of the [rebuild](filling-a-replica.md) | A tenth | 8.4 s of 26: **missed** | Idle |
| The rebuild, from the process's start | 500 MB/s | 440 alone, 352 beside traffic: **missed** | Idle |
| Live p99 beside it | Doubled | 13 to 111 ms: **missed** | Idle |
| Disk freed when a fourth node joins | 90% | 110% | Busy |
| Restart and heap, at 0.9 and 9.2 GB | Flat | 4.2 and 5.4 s; 31 and 53 MB | Idle |

The pages were measured within four minutes of the fill, and so hold each message's dedup key of 28 bytes. With 222 million tiny messages on a node, and the keys expired, they took 23, which would make 99. That node restarted in 20 s, with a heap of 311 MB.
The drain's calm p99 was taken on nodes that had run for under a minute. Why it rose was not found out.

## Beside the last release

Both builds ran under the same script and generator, on five shared cores. The builds are `641eee0c` and `a8ddda45`, whose storage, streams and consensus are those of 0.4.0. Each figure is one run, and every message passed its checks.
**These backlogs are small:** the target was set for tens of gigabytes.

```sh
benchmarks/backlog.py --memory-mb 1024 --size 32768 --live-size 32768 --queues 300 --warm-seconds 5 \
  --unread 5 --live-rate 250 --messages 2000 fill expire    # 1: 400 and 640; 30: 200 and 13000
benchmarks/backlog.py --memory-mb 2048 --messages 150000 fill settle join drain    # no settle for the release
```

| Unread | Live a node, MB | Disk over live bytes at the fill's end: release; now | 340 s later, idle | Copies of a body |
|---|--:|--:|--:|--:|
| 1% | 21 | 13.1; 17.8 | 2.05; **1.84** | 3.28; 1.00 |
| 5% | 66 | 5.9; 6.6 | 3.34; **1.31** | 1.77; 1.00 |
| 30% | 430 | 2.95; 1.96 | 2.73; 1.04 | 0.01; 1.00 |
| Target | | | 1.2 | 1.1 |

So the ratio misses at 1% and 5%. What exceeds the live bytes was 17 to 20 MB a node in all three runs, most of it pages, where the release had 22, 154 and 740. Under load the log adds a minute or two of all traffic.

| All unread, 630 MB a node of 4 KB | Release | Now | Target |
|---|--:|--:|--:|
| Disk over live bytes; copies, with the open segments still to go | | 1.01; 0.92 | 1.2; 1.1 |
| Freed when a fourth node joins | 2% | 93% | 90% |
| Reads for each message of an unpaced drain, with 50 in a mean queue | 1.003 | **0.137** | 0.1 |
| Bytes read for each | 11,444 | 4,967 | |
| That drain's messages a second, beside other work | 6,370 | 4,879 | |

With 400 in a mean queue, a paced drain took 0.048 reads on the idle machine. A body of 4 KB had 77 bytes beside it there, and 34 of pages with its dedup key.
[A rebuild](filling-a-replica.md#why-the-live-p99-rose) of 5 GB beside traffic ran at 260 to 338 MB/s there, and voted after 7 to 9 s of 15 to 19. Both are misses, and both builds were a little older. The release was not timed so.

The first runs at 1% and 5% were given up: three clusters had started at once, with half as much traffic again, and their consumers fell behind.

## The cold copy lost a race with the fill

On 27 machines, 350,000 tiny bodies a second came to each node, whose loops were 85% busy. The copy ran at 100,000: it had the fifth of one loop that background work gets, for one shard at a time.
After six minutes a node had 12.5 GB of log and 0.7 of cold files. The disks would have filled with data that needs half the room, and copying stopped once a node was short of room. One node stayed so for good, with 13 GB to go, while `status` promised 19 minutes. It now counts only what has room to be copied.

| Old bodies in the log | The copy now |
|---|---|
| Do not pile up | Charges the loop's budget for catching up, and so waits whenever the loop is late |
| Pile up | Takes the share of background work, as before |
| Take a quarter of the room that is left | Takes turns with calls, for four shards at once |
| Lie on a node that is short of room | Goes on, if the last round's copies were so much smaller that it frees room |

A step also takes 4,096 bodies and not 512, and waits for the log only if it wrote there. The test for the last row found a further stall, just above short of room.

On three saturated nodes of 3 GB the urgent copy then kept pace. The fill fell from about 100,000 a second to between 18,000 and 45,000, with a p99 of up to 2 s, while a drain shared the cores. What yielding gains has not been measured.

## Shares for reading ahead

Each draining queue had an equal share of the cache. For a given memory, reads are fewest when a queue's run grows as the root of its rate. With a cache of 16 MB that gave 0.25 reads a message, against 0.34 and 0.35. The arithmetic had promised half, and that run did not hold its rate.

## Widening by depth, on real processes

Seven nodes of 800 MB took 1,000 messages a second for one queue. It was widened to four parts at 360 MB, after 100 s, and all 250,000 sends were acknowledged and counted.
But one new part shared a node with the first, which then ran full. New parts now avoid the first one's nodes, where other things are equal. That change has run only in simulation.

## Twenty billion, on paper

| For each of 27 nodes | 2 billion | 20 billion | Limit |
|---|--:|--:|---|
| Bodies | 0.93 TB | 9.3 TB | A disk of 15 TB |
| Cold files, and their heap | 14,000; 6 MB | 140,000; 60 MB | A start asks each for its size. |
| Pages, at 23 bytes | 5 GB | 51 GB | Their indexes and filters, about 1%, must stay in a cache of at most 2 GB. |
| Votes after a wipe | 2 minutes | 20 minutes | Three waves of four snapshots, which took 40 s each at 2 billion when nothing went wrong |
| All bodies after a wipe, at 500 MB/s | 31 minutes | 5 hours | The link. A dead node's twelve shards fill side by side, in a twelfth of that if they are even. |
| The daily scrub | 11 MB/s | 112 MB/s | As much as the peak's writes |
| A drain at 100,000 a second in all | 5.6 hours | 56 hours | Retention |

So 20 billion need larger disks and no new mechanism, but the scrub would want a longer period. More nodes shorten all but the last.
