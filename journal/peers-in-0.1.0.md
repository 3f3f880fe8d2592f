# Tideq 0.1.0 beside other queues

**A record of 0.1.0's data path,** which has since been [rebuilt](rebuilding-the-data-path.md). [Performance](../docs/performance/one-machine.md) has today's figures, and [Benchmarking](../docs/internals/benchmarking.md) the method.

On 1,000 queues Tideq is faster than every peer that syncs its writes. Kafka without syncs is faster than Tideq, batched or not.

| Tideq's rate over that of | Single calls | Batches of 10 |
|---|--:|--:|
| The best peer that syncs: Kafka, flushing every write | 2.5 (1.7 to 2.6) | 5.0 (4.1 to 5.2) |
| The best peer that does not: Kafka, default, in short runs | 0.36 (0.26 to 0.36) | 0.71 (0.67 to 0.77) |
| The same in full-length runs, with its data in memory | 0.45 (0.41 to 0.48) | 0.97 (0.90 to 1.13) |

Each is the median and range of [three interleaved rounds](#the-rounds-behind-the-ratios). Kafka's clients batch in both columns.

## Hardware

The figures come from two like 32-core virtual machines (AMD EPYC, 125 GiB, one virtual disk with ext4) on shared hosts: the first,
unless the second is named. The servers and the load generator share the cores and the disk, and talk over loopback. Tideq is commit `e6dd33b`.

"Host wait" is the steal time of all virtual CPUs together, in seconds, over a whole run or row. Runs that waited long are mostly
slower. [Another entry](main-job-in-0.1.0.md) has Tideq's figures on a faster host.

## The peers

```sh
benchmarks/peers/setup.sh WORK
benchmarks/peers/all.sh WORK --warmup 20 --duration 10    # ROWS=pattern picks rows
```

Every system gets incompressible 4 KB bodies on 1,000 Zipf queues, on a fresh cluster, with 20 s of warm-up before each 10 s phase.
A message counts once it is acknowledged and deleted. [Benchmarking](../docs/internals/benchmarking.md#comparing-with-other-queues) gives each set-up.
The peers, [tuned for rate](tuning-the-peers.md), are NATS 2.15.1, RabbitMQ 4.2.5, Kafka 4.4.0 and ElasticMQ 1.7.1, which is
one node in memory. Each cell is one run, and `all.sh` leaves out the empty ones. RabbitMQ ran while the host was busy.

| System | Syncs | Messages/s | Server CPU, µs a message | Resident GiB | One queue: messages/s | One queue: µs a message | Host wait |
|---|---|--:|--:|--:|--:|--:|--:|
| Tideq, single calls | yes | 66,134 | 280 | 6.0 | 53,072 | 197 | 16 |
| Tideq, batches of 10 | yes | 126,075 | 127 | 7.9 | 76,522 | 93 | 8 |
| Kafka, flushing every write | yes | 26,299 | 377 | 8.6 | 28,759 | 119 | 2 |
| RabbitMQ quorum queues | yes | 16,427 | 1,095 | 2.5 | 26,680 | 218 | 275 |
| NATS + KV, `sync_interval: always` | yes | 12,187 | 893 | 6.0 | | | 3 |
| NATS work queues, `sync_interval: always` | yes | 478 | 26,748 | 2.0 | 3,503 | 1,033 | 2 |
| Kafka, default, [held up by the disk](#default-kafka-and-the-disk) | no | 32,325 | 183 | 11.4 | 16,706 | 93 | 29 |
| ElasticMQ, batches of 10 | no | 58,188 | 485 | 3.4 | 21,018 | 665 | 2 |
| NATS + KV, default | no | 27,510 | 675 | 10.9 | | | 1 |
| ElasticMQ, single calls | no | 21,536 | 1,253 | 2.5 | | | 1 |
| NATS work queues, default | no | 15,264 | 1,108 | 7.6 | 16,738 | 524 | 22 |

Batched Tideq on one queue had 51 failed attempts, which passed when retried; those read were 503s for overload.

Next, each system ran at half of its rate above, and then lost the leader of its busiest queue to SIGKILL.

| System | Offered a second | Send p50 / p99, ms | Send to receive p50 / p99, ms | Stall after the kill, s | Duplicates |
|---|--:|--:|--:|--:|--:|
| Tideq, single calls | 33,067 | 4.0 / 10 | 6.0 / 14 | 0.76 | 0 |
| Tideq, batches of 10 | 63,037 | 2.8 / 14 | 4.3 / 19 | 0.23 | 0 |
| Kafka, flushing | 13,149 | 1,433 / 2,320 | 2,070 / 3,037 | 20 | 1,574 |
| RabbitMQ | 8,213 | 3.7 / 75 | 3.8 / 75 | 10 | 12 |
| NATS + KV, syncing | 6,093 | 26 / 306 | 51 / 347 | | |
| NATS work queues, syncing | 239 | 3.8 / 7.3 | 6.5 / 12 | 11 | 0 |
| Kafka, default | 16,162 | 17 / 44 | 31 / 76 | 16 | 30 |
| ElasticMQ, batches of 10 | 29,094 | 4.9 / 14 | 4.2 / 15 | | |
| NATS + KV, default | 13,755 | 1.7 / 18 | 4.3 / 32 | | |
| ElasticMQ, single calls | 10,768 | 1.1 / 7.8 | 1.2 / 8.0 | | |
| NATS work queues, default | 7,632 | 27 / 304 | 51 / 469 | 16 | 22 |

No system lost or changed a message. The peers' duplicates are within what they promise. Their failure timeouts were not tuned,
and Kafka's latencies include a linger chosen for rate.

### The rounds behind the ratios

Each round ran these in turn, by `benchmarks/peers/run.sh WORK SYSTEM --phases saturate` with the options in `all.sh`.
A cell gives rounds 1, 2 and 3.

| Machine | System | Messages/s | Server CPU, µs a message | Host wait |
|---|---|--:|--:|--:|
| First | Tideq, single calls | 44,084; 61,169; 60,318 | 332; 281; 292 | 118; 62; 30 |
| | Kafka, default, held up by the disk | 85,180; 37,630; 33,600 | 192; 124; 104 | 176; 5; 3 |
| | Tideq, batches of 10 | 104,042; 117,105; 128,104 | 140; 120; 115 | 122; 21; 11 |
| | Kafka, flushing | 25,576; 23,198; 24,525 | 432; 427; 386 | 89; 31; 1 |
| Second | Tideq, single calls | 46,414; 63,503; 74,609 | 316; 272; 248 | 128; 43; 3 |
| | Kafka, default, with `WORK` on a tmpfs | 114,011; 139,883; 154,528 | 178; 158; 118 | 32; 5; 17 |
| | Tideq, batches of 10 | 128,895; 135,228; 138,522 | 130; 124; 115 | 41; 8; 5 |
| | Kafka, default, short: `--warmup 8 --duration 5` | 181,227; 176,360; 206,459 | 106; 108; 90 | 3; 2; 12 |
| | Kafka, default, short: `--queues 1 --warmup 5 --duration 4` | 226,648; 240,287; 246,825 | 74; 71; 71 | 17; 4; 5 |

### Default Kafka and the disk

Kafka deletes nothing here, and slows sharply once it has put about 25 GB, or 2 million messages, on this virtual disk. It mostly
gets there during a 20 s warm-up. Two more full-length runs on one queue gave 3,078 and 15,644 a second. Shorter runs and runs on
a tmpfs do not collapse, so the low figures are put down to the disk, and no ratio uses them.

### Where a peer wins

- Default Kafka, until the disk holds it up, is 2.8 times as fast as unbatched Tideq and 1.4 times as fast as batched, on less CPU a
  message. On one queue it is about three times as fast as batched Tideq.
- On one queue, flushing Kafka spends less CPU on a message than unbatched Tideq.
- RabbitMQ, syncing NATS work queues and unbatched ElasticMQ need under half of Tideq's memory.
- At their lower rates, syncing NATS work queues and unbatched ElasticMQ have lower p99s than Tideq. RabbitMQ and ElasticMQ have
  lower medians from send to receive, and default NATS + KV a lower median send.

## Against the first working version

The baseline, commit `a48d9a3`, and `e6dd33b` ran the main job alternately, each with its own generator: unbatched, 60,000 Zipf queues
of 3,000 tenants.

```sh
benchmarks/headline.sh --window 2048 --warmup 20s --duration 15s --seed SEED
```

| Seed | Commit | Messages/s | Server CPU, µs a message | Send p99 / p99.9 / max, ms | 503s | Host wait |
|---|---|--:|--:|--:|--:|--:|
| 201 | `a48d9a3` | 52,235 | 342 | 43 / 60 / 101 | 0 | 4 |
| 201 | `e6dd33b` | 67,574 | 285 | 34 / 54 / 137 | 0 | 9 |
| 202 | `a48d9a3` | 49,575 | 342 | 45 / 61 / 80 | 43 | 47 |
| 202 | `e6dd33b` | 64,128 | 295 | 33 / 45 / 74 | 0 | 19 |
| 203 | `a48d9a3` | 52,017 | 337 | 45 / 63 / 108 | 0 | 4 |
| 203 | `e6dd33b` | 68,741 | 284 | 34 / 52 / 126 | 0 | 5 |

The median rate is 30% higher (29 to 32% by pair) and the median CPU time 16% lower, and the ranges do not overlap. The slowest send
was slower in two pairs. All checks passed. On this machine neither commit meets the goal of 100,000 messages a second at 200 µs.
The runs are too short to fill the dedup window.
