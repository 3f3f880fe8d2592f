# Tideq 0.3.0 beside other queues

**The goal, three times the best durable peer's messages a core with single calls, is missed.** Pulsar, which is new to the comparison, needs less
CPU than Tideq once its client batches. This has every run and the choices behind it.

| Tideq's messages a CPU second, over those of | Single calls, 160 µs | Batches of 10, 86 µs |
|---|--:|--:|
| Pulsar, batching for a second, 60 µs | 0.38 | 0.70 |
| Pulsar, batching for 10 ms, 95 µs (one run) | 0.59 | 1.1 |
| Kafka, flushing, 209 µs | 1.3 | 2.4 |
| NATS + KV, syncing, 271 µs | 1.7 | 3.2 |
| Pulsar, unbatched, 330 µs | 2.1 | 3.8 |
| RabbitMQ, 610 µs | 3.8 | 7.1 |
| Kafka's default, not durable, 75 µs | 0.47 | 0.87 |

These are ratios of medians. By rate on the five cores given, single calls are at 0.33 of batching Pulsar and 0.91 of flushing Kafka.
The goal would allow 20 µs for three signed HTTP calls and three synced, replicated steps. Pulsar stores a batch as one entry, and stores nothing for a delivery.

## The set-up

Tideq is `5217e075` with its defaults, on loopback without TLS. All servers of a system shared five cores of a 32-core EPYC virtual machine, and the driver had three more.
Other work kept 16 to 23 of the other cores busy (4 in default Kafka's last run), and wrote heavily to the same disk. The host withheld about 9 s from each server core in the 45 minutes.
CPU is that of the servers' processes, so the kernel's own writing threads are left out for all.

```sh
benchmarks/peers/setup.sh WORK
SERVER_CORES=24-28 DRIVER_CORES=29-31 DISK_GB=13 benchmarks/peers/all.sh WORK
```

## Choices

- **A light load comes first.** After 25 s at full rate, compiling was still 77 of flushing Kafka's 285 µs. A longer warm-up at that rate would fill the disk's allowance,
  so every system gets 50 s at 3,000 a second, then 10 s at full rate, and then 15 s are measured. Default Kafka gets 51, 7 and 10. What compiling is left stays in the figures.
- **Pulsar has two rows.** Its cost is set by how long its client gathers a batch. One row is tuned for rate, as the other peers are, and the goal is judged by it,
  although a send then takes up to a second. The other has Tideq's window, and one command for each send and acknowledgement.
- **Pulsar saves acknowledgements before confirming them.** By default it confirms from memory, and saves once a second. Both rows turn that limit off.
  From reading `ManagedCursorImpl.asyncDelete`, an acknowledgement of part of a batch can still be confirmed from memory. No system's syncs were tested by cutting power.
- **Pulsar comes from its Maven artifacts,** without DistributedLog, one of whose jars could not be had. Its tool for a new cluster needs that, so BookKeeper's shell and the admin API set the cluster up.
  Its CPU includes three brokers, three bookies and one ZooKeeper. In a first try on a tmpfs the bookies logged that `posix_fadvise` had failed; that was not followed up.
- **Tideq keeps its default of one loop a node,** so it uses 3.1 of the five cores. Two loops gave 16% more messages at 5% more CPU each.
- **NATS is streams with a key-value bucket,** since its syncing work queues did 636 a second.

## The runs

Each cell has rounds 1, 2 and 3. In all 24 runs every message was acknowledged, delivered once, compared byte for byte and deleted, with no error.

| System | Messages/s | µs a message | Of which compiling | Server cores | Driver cores | Seconds measured | Resident MB | At 3,000/s: µs a message | Send p50, ms | Send to receive p99, ms |
|---|---|---|---|---|---|---|---|---|---|---|
| Kafka, default | 61977; 64156; 80763 | 78; 75; 60 | 5; 3; 0 | 4.9; 4.8; 4.9 | 1.3; 1.3; 1.4 | 8.5; 8; 4.7 | 3457; 3571; 3579 | 1607; 1559; 1608 | 77.5; 81.5; 74.2 | 216; 238; 198 |
| Kafka, flushing | 20802; 21146; 21369 | 205; 209; 209 | 6; 6; 9 | 4.3; 4.4; 4.5 | 0.9; 0.9; 0.8 | 15; 15; 15.1 | 3068; 3352; 3116 | 1397; 1525; 1548 | 192.6; 430.1; 486.4 | 1175; 1196; 1342 |
| NATS + KV, syncing | 16345; 18578; 17815 | 292; 259; 271 | 0; 0; 0 | 4.8; 4.8; 4.8 | 1.1; 1; 1 | 15; 15; 15 | 7195; 7983; 7655 | 1388; 1336; 1397 | 11.7; 8.8; 11.8 | 114; 93; 71 |
| Pulsar, batching | 62920; 54891; 57786 | 60; 75; 60 | 9; 15; 10 | 3.8; 4.1; 3.5 | 0.9; 0.9; 0.8 | 4.7; 5.3; 4.8 | 6903; 7012; 6668 | 552; 508; 499 | 380.7; 387.8; 387.3 | 1006; 1004; 1004 |
| Pulsar, unbatched | 12440; 13464; 12986 | 340; 277; 330 | 13; 8; 12 | 4.2; 3.7; 4.3 | 0.6; 0.6; 0.6 | 15; 15; 15 | 5937; 5442; 5930 | 1165; 1025; 1199 | 6.8; 2.7; 5 | 103; 36; 38 |
| RabbitMQ quorum queues | 5908; 5596; 5672 | 580; 610; 612 | 0; 0; 0 | 3.4; 3.4; 3.5 | 0.5; 0.5; 0.5 | 15; 15; 15 | 2109; 2155; 2121 | 1140; 1123; 1162 | 16.1; 58.4; 23.9 | 79; 220; 124 |
| Tideq, batches of 10 | 36794; 37234; 37771 | 94; 86; 82 | 12; 6; 5 | 3.5; 3.2; 3.1 | 1; 1; 1.1 | 15; 15; 15 | 3852; 3889; 3538 | 414; 380; 318 | 1.6; 1.7; 1.4 | 9; 5; 3 |
| Tideq, single calls | 19337; 19262; 19572 | 162; 160; 160 | 6; 6; 7 | 3.1; 3.1; 3.1 | 1.8; 1.8; 1.8 | 15; 15; 15 | 3626; 3135; 2934 | 600; 618; 627 | 1.8; 1.9; 2.2 | 61; 165; 248 |

- Batching Pulsar and default Kafka reached the disk's allowance early. Pulsar's 5 s hold only about two windows, so its figures are rough. The run with 10 ms batches held nine.
- Tideq's send p99 at 3,000 single calls a second was 53, 157 and 240 ms, against 3 to 6 in batches. **The cause was not traced,** and may lie in the nodes, the driver or the shared disk.
- RabbitMQ had one scheduler a node, and left cores idle. Two gave a fifth more messages at 6% more CPU each.

Each kill is one run at 3,000 a second, with SIGKILL for the leader of the busiest queue. The stall is the longest time from a send's due time to its answer or delivery.
None lost a message. Failure timeouts are the defaults, and shorter ones would shorten the peers' stalls.

| System | Stall, s | Duplicates | |
|---|--:|--:|---|
| Tideq, single calls | 0.45 | 0 | |
| RabbitMQ | 15 | 42 | |
| Kafka, flushing | 30 | 58 | |
| Pulsar, unbatched | 53 | 15 | Only a broker was killed: a new ledger needs all three bookies. |

## The tuning tried

Each is one run, and warm-ups differ. Those marked * had six cores, and the driver two. Tideq's driver used 1.9 of those two, so it was given three.

| System | Settings | Messages/s | µs a message | Of which compiling | Kept |
|---|---|--:|--:|--:|---|
| Tideq, single calls | * Window 2,048 | 20,018 | 164 | 6 | |
| | The same | 21,333 | 152 | 6 | yes |
| | Two loops a node, by `-XX:ActiveProcessorCount=8` | 24,843 | 160 | 5 | |
| Tideq, batches | Window 8,192, 512 senders: 15 calls got a 503 and were retried | 32,778 | 113 | 23 | |
| | Window 4,096, 256 senders | 36,737 | 89 | 8 | yes |
| Pulsar, saving once a second | Batches of 100 ms, window 65,536. Void: the client's queue, since enlarged, refused 55,933 sends | 32,252 | 142 | 6 | |
| | Batches of 1 ms, window 2,048 † | 21,892 | 188 | 10 | |
| Pulsar, saving each acknowledgement | Batches of 1 s, window 131,072 | 53,530 | 60 | 6 | yes |
| | Batches of 10 ms, window 65,536; send p99 27 ms at 3,000/s † | 48,144 | 95 | 7 | |
| | Unbatched, window 2,048 | 12,877 | 329 | 10 | yes |
| | Unbatched, window 65,536 † | 16,567 | 279 | 20 | |
| Kafka, flushing | * Linger 100 ms, 6 producers, 12 consumers | 19,982 | 285 | 77 | yes |
| | Linger 100 ms, 2 and 4 † | 15,426 | 273 | 4 | |
| | Linger 1 s, 3 and 4; 16 I/O threads, 8 fetchers, 3 network threads | 15,593 | 264 | 17 | |
| | Linger 1 s, 6 and 6, `--partitions 32` | 13,319 | 336 | 21 | |
| Kafka, default | * Linger 100 ms, 2 and 4, window 65,536 | 69,595 | 82 | 10 | yes |
| RabbitMQ | * Two schedulers, window 16,384 | 9,238 | 575 | | the window |
| | Two schedulers, window 32,768, one link | 6,770 | 647 | | |
| NATS + KV, syncing | * 6 streams, window 8,192 | 19,774 | 262 | | yes |
| | 3 streams, window 32,768, one link | 15,343 | 293 | | |
| NATS work queues, syncing | Window 1,024 | 636 | 6,712 | | |

† These ran after the rounds, to see whether the kept settings had wronged a peer. With the larger window, the lead over unbatched Pulsar is 1.7.

The wrong guess was that flushing Kafka would stay the peer to beat, 2.5 times behind as [in 0.1.0](peers-in-0.1.0.md). That was a ratio of rates on 32 cores, most of which Kafka left idle.
