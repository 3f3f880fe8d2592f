# 0.1.0 at the limits

**A record of 0.1.0's data path,** which has since been [rebuilt](rebuilding-the-data-path.md). [Performance](../docs/performance/one-machine.md) has today's figures, and [Benchmarking](../docs/internals/benchmarking.md) the method.

How a node behaves with a deep backlog, with nothing to do, and while a backlog drains. The main job's figures and the stalls
in failures are in [another entry](main-job-in-0.1.0.md), and the method is in [benchmarking.md](../docs/internals/benchmarking.md).

Nodes and generator shared a 32-core AMD EPYC virtual machine with 128 GB and one disk, on a shared host. It ran nothing else,
except where "shared cores" says that builds and tests ran beside them. Settings were the defaults, and each figure is one run.
The builds are older than `d500c28`, except where a commit is named.

| Goal | Result | Verdict |
|---|---|---|
| 222 million messages on a node: at most 4 GB resident | 3,768 MiB | Met |
| Serving within 10 s of SIGKILL | 7.7 s | Met |
| Main job within 10% of an empty node's | 225 and 236 µs against 227 and 234 | Met for CPU at a fixed rate |
| Idle: 5% of a core a node, no disk growth | 2.2% with three loops; 5.8 to 8.5% with seven; stored bytes unchanged | Met with three loops, missed with seven |
| Cold drain at 100,000 a second, live p99 at most doubled | 104,900 a second; live p99 6.7 times | Rate met, latency missed |
| No call grows faster than its job | No trend at ten times the data | Met |
| At most 1.2 bytes written per body byte | 1.08 to 1.10 | Met |

## A deep backlog

`benchmarks/deep.sh 222000000`: one node held 222 million messages of 64 bytes in 60,000 Zipf queues, in 42,576 MiB of disk. It took
them in at 788,602 a second, with `memoryMb: 16384` for so large a dedup window, and was then restarted with the default.

| Dedup keys, worked out from the fill's rate | SIGKILL to ready and a first receive |
|---|---|
| 222 million, more than the default memory admits | 13.1 s |
| About 65 million, the window of 200,000 sends a second | 7.7 s |

| Main job at 30,000 a second, after that second restart | CPU a message | Send p50 / p99 | Peak resident |
|---|---|---|---|
| Empty node, two runs of 20 s | 234 and 227 µs | 2.3 / 9.9 and 2.8 / 28 ms | 2,226 MiB |
| Deep node, two runs of 20 s | 236 and 225 µs | 2.6 / 14 and 3.1 / 14 ms | 3,768 MiB |

The deep node waited beside the empty one while that was measured. Their highest rates were not compared. The backlog itself only
fills caches of fixed size, and the dedup window [is capped](../docs/reference/limits.md#by-a-nodes-memory).

On the deepest queue, of 19 million messages, a count took 1.4 ms and the purge 11 ms.

## Idle queues

`benchmarks/idle.sh`: three nodes, 60,000 empty queues and 10,000 long polls of 20 s, so 500 receives a second. The cost is mostly
that of waking threads, so it grows with `threads`. Until a node has been busy the JIT compiler adds to it, and the set-up's purges cause a few writes.

| Loops a node | Warm-up, measured | CPU a node | Written by all nodes | Stored before, after |
|---|---|---|---|---|
| 3, on 12 shared cores | 360 s, 240 s | 2.2% | 0.6 MB | 198, 198 MiB |
| 7, `c984784` | 200 s, 40 s | 8.5%, of which the compiler 2.2 | 0.6 MB | 224, 224 MiB |
| 7, `c984784`, after 26 s of traffic | 180 s, 40 s | 5.8% | 2.0 MB | 467, 467 MiB |

The last two ran side by side on all 32 cores. A node's loops woke 680 times a second, at 80 µs a time.

## Draining a cold backlog

`benchmarks/cold-drain.sh`: three nodes with 2.8 million random 4 KB messages in 1,000 queues. The data files are dropped from the
page cache first; the host may still have cached them. The drain asks for 105,000 messages a second, oldest first, in batches of 10,
and got 104,900. The build is `c11b798`.

| Live traffic at 10,000 a second, unbatched | Send p50 / p99 / p99.9 | Send to receive p50 / p99 / p99.9 |
|---|---|---|
| Alone | 1.7 / 3.6 / 8.4 ms | 2.6 / 5.2 / 10 ms |
| Beside the drain, from about its sixth second | 4.0 / 24 / 37 ms | 6.6 / 33 / 50 ms |

The drain starts at its full rate, on nodes that have never read a cold body. In its first two seconds the live send p99 was 327 and 43 ms.
On an overcommitted host, `c984784` drained 94,072 a second and took the live send p99 from 6.4 to 39 ms.

## The machine's floor

`benchmarks/floor.sh` makes the wake-ups and syncs of 10,000 sends a second with no Tideq code. Ranges are of three runs.

| Meanwhile | p50 | p99 | p99.9 |
|---|---|---|---|
| Nothing | 0.85 to 0.92 ms | 1.3 to 1.5 ms | 2.4 to 3.8 ms |
| Reads of 430 MB a second | 0.99 to 1.03 ms | 1.6 to 1.7 ms | 2.3 to 3.5 ms |

## Other calls

`benchmarks/calls.sh`: three nodes on 10 shared cores, one call at a time on the deepest queue. Cells are median milliseconds, on the smaller
data and then on ten times the messages and queues. For a purge they are the maximum.

| Call | 100 B: 200,000 messages, 6,000 queues | 4 KB: 15,000 messages, 100 queues | 1 MiB: 60 messages, 1 queue |
|---|---|---|---|
| CreateQueue | 3.6, 2.8 | 3.7, 7.7 | 7.9, 8.3 |
| DeleteQueue | 4.0, 3.1 | 3.8, 7.7 | 7.4, 8.0 |
| GetQueueUrl | 0.5, 0.4 | 0.6, 0.6 | 1.3, 1.1 |
| ListQueues | 0.8, 0.8 | 0.6, 0.8 | 1.3, 1.2 |
| GetQueueAttributes | 0.5, 0.4 | 0.6, 0.6 | 1.4, 1.2 |
| ListMessages, up to 1,000 | 0.8, 0.7 | 0.8, 0.8 | 1.0, 0.9 |
| GetMessage | 0.5, 0.5 | 0.6, 1.0 | 2.4, 2.1 |
| SendMessage | 0.8, 0.8 | 0.9, 1.5 | 9.4, 7.9 |
| ReceiveMessage | 1.0, 0.9 | 1.0, 2.3 | 3.8, 4.8 |
| ChangeMessageVisibility | 0.9, 0.8 | 0.9, 1.4 | 2.0, 1.8 |
| DeleteMessage | 0.8, 0.8 | 0.8, 1.5 | 1.7, 1.7 |
| PurgeQueue | 8.5, 4.4 | 6.6, 25 | 7.8, 12 |

In the larger 4 KB run every call that syncs took about twice as long, even those that touch no message, which points to the shared disk.

## Disk writes

`benchmarks/writes.sh --duration 20s`: three nodes, the main job with random bodies in a closed loop. Bytes are `write_bytes` in
`/proc/PID/io`. The runs are too short to include retirement or the expiry of dedup keys.

| Further options | Messages a second | Bytes written per body byte and replica |
|---|---|---|
| None | 69,603 | 1.098 |
| `--batch 10 --window 4096` | 127,077 | 1.079 |
