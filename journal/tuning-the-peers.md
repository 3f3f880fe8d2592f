# Tuning the peers

**Decision.** Each peer is compared at the best settings that a pass over its likely limits found, with none of its guarantees weakened.

The first comparison used settings found in a few trials, and flushing Kafka kept only 5 cores busy. A win over an untuned peer
says little, so each got a pass over the settings most likely to bind: client concurrency, batching, and server threads.
Nothing that weakens a peer's guarantees was tried.

Each trial is one closed-loop run on a fresh cluster, 8 s of warm-up and 8 s measured, with 4 KB random bodies on 1,000 Zipf
queues, on an otherwise idle 32-core virtual machine. `SERVER_SETTINGS` and `RABBIT_SCHEDULERS` pass the server's settings to
`benchmarks/peers/run.sh`. No trial had an error. Short runs favour a large window, and differences under a tenth may be noise.

| System | Server | Client | Messages/s | µs a message | Kept |
|---|---|---|--:|--:|---|
| Kafka, flushing | 4 fetchers, 16 I/O threads | window 65,536, 12 producers | 17,054 | 446 | |
| | 16 fetchers, 64 I/O threads | the same | 21,560 | 536 | |
| | 32 fetchers, 64 I/O threads, 48 share-state partitions | window 131,072, 32 producers, linger 50 ms | 24,849 | 451 | |
| | 16 fetchers, 64 I/O threads | window 262,144, 24 producers, 24 consumers, linger 100 ms | 29,208 | 428 | yes |
| Kafka, default | 4 fetchers | window 32,768, 4 producers, 12 consumers, linger 5 ms | 91,204 | 199 | |
| | 8 fetchers | window 65,536, 8 producers, 16 consumers, linger 20 ms | 132,735 | 139 | yes |
| RabbitMQ | 10 schedulers | window 16,384 | 20,792 | 1,009 | yes |
| | 16 schedulers | the same, 8 links | 15,647 | 1,405 | |
| | 2 GB WAL, 32,768 entries a segment | window 65,536, prefetch 2,000 | 19,223 | 1,092 | |
| NATS + KV, syncing | | 12 streams, window 2,048 | 7,256 | 1,339 | |
| | | 36 streams, window 8,192 | 5,709 | 2,335 | |
| | | 6 streams, window 8,192 | 12,263 | 889 | yes |
| NATS + KV, default | | 6 streams, window 16,384 | 36,076 | 554 | yes |
| | | 12 streams, window 32,768, 8 links | 34,181 | 554 | |
| NATS work queues, default | | 24 streams, window 8,192 | 16,241 | 1,018 | |
| | | 60 streams, window 16,384 | 18,919 | 956 | yes |
| ElasticMQ, single calls | | window 2,048, 128 senders | 20,453 | 1,298 | yes |
| | | window 1,024, 512 senders, 1,024 receivers | 20,728 | 1,285 | |
| ElasticMQ, batches of 10 | | 256 senders, 1,024 receivers | 46,838 | 600 | |

Tuning mattered: Kafka gained 71% when flushing and 46% when not, and syncing NATS + KV 69%. All three gained by larger batches.
Flushing Kafka pays for its rate with some 9 s of messages under way. The settings are chosen for rate, so the half-load
latencies of Kafka include its linger, and a set-up for latency would show a lower rate and a lower latency.

## The comparison after tuning

The full run, of `6614c83`, cut the unbatched lead over the best syncing peer from 2.7-2.9 times to 2.1. Kafka did not repeat
its trials: 24,888 flushing and 92,093 not. Short trials flatter, and the host may have been busier; the two were not told apart.

- Tideq's JVMs need 20 s of warm-up, so every system got that. Default Kafka deletes nothing, and by arithmetic would then fill
  the disk before its half-load phase, so that phase moved to a fresh cluster.
- To fit the time, the NATS + KV and ElasticMQ rows ran only at saturation. The last row, batched ElasticMQ, was still cut off.
- Default Kafka on one queue measured 1,183 a second after 2.4 million messages in the warm-up. It was not diagnosed or repeated,
  and is not counted as a win for Tideq.
- The whole ran as one job, so no row has its own host wait. That was a mistake: in the runs against `a48d9a3ae1c1` just after, one
  commit ranged from 43,543 to 64,297 a second as the wait went from 234 s to 17 s.

Its figures, one run each, which the next section's replaced:

| System | Messages/s | µs a message | One queue: messages/s | Stall after a kill, s |
|---|--:|--:|--:|--:|
| Tideq, single calls | 51,708 | 308 | 33,450 | 0.48 |
| Tideq, batches of 10 | 133,585 | 122 | 50,257 | 0.41 |
| Kafka, flushing | 24,888 | 402 | 27,240 | 19 |
| RabbitMQ | 17,713 | 1,221 | 28,373 | 8.8 |
| NATS + KV, syncing | 11,333 | 931 | | |
| NATS work queues, syncing | 492 | 25,035 | 3,531 | 12 |
| Kafka, default | 92,093 | 188 | 1,183 | 30 |
| NATS + KV, default | 32,564 | 593 | | |
| ElasticMQ, single calls | 20,834 | 1,271 | | |
| NATS work queues, default | 18,270 | 973 | 12,463 | 20 |

The ratios were 2.1 and 5.4 over flushing Kafka, and 0.56 and 1.45 over default Kafka. On the main job the baseline did 30,418,
38,273 and 47,947 a second, and `6614c83` did 50,264, 43,543 and 64,297.

## The lead over default Kafka was the disk's

[The comparison of `e6dd33b`](peers-in-0.1.0.md) repeated the four rows behind the ratios three times, interleaved, and noted steal time
for each run. It also sampled free disk space and dirty pages every 4 s beside default Kafka.

- The collapse on one queue repeated three times of three, and showed on 1,000 queues too. Taken as measured, batched Tideq would have
  led default Kafka by up to 3.9 times.
- Kafka was slower on a quiet host than on a busy one, which gave it away. On one queue the disk filled by 8 to 10 GB a sample until
  about 24 GB were written, and then by 1 GB or less, while gigabytes of dirty pages drained slowly. A faster Kafka gets there sooner,
  and spends more of the measured part behind it.
- Two controls took the disk away: runs that end before 2 million messages, and full-length runs on a tmpfs. Both put default Kafka
  about level with batched Tideq, or ahead. So the earlier 1.45 is withdrawn, and "short trials flatter" was the wrong guess: the longer
  warm-up, added for Tideq's sake, had probably pushed Kafka into the slow part.
- Why the disk slows was not found. Tideq wrote more messages than that in a run without collapsing, but it does not keep them.
  Nor is it known why Kafka is slower on a tmpfs than in a short run. The ratios give both, the one worse for Tideq first.
- `all.sh` still measures default Kafka at full length on the disk, and its half load and kill follow from that low rate.
  On such a disk, run the controls too.
- In the first round on each machine the host was busy, and unbatched Tideq was a quarter or more slower than in the others, while
  flushing Kafka lost nothing. That is the low end of each unbatched ratio. RabbitMQ's only run fell in a busy spell too.
