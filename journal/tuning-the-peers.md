# Tuning the peers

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

[The full run](../docs/peers.md) cut the unbatched lead over the best syncing peer from 2.7-2.9 times to 2.1. Kafka did not repeat
its trials: 24,888 flushing and 92,093 not. Short trials flatter, and the host may have been busier; the two were not told apart.

- Tideq's JVMs need 20 s of warm-up, so every system got that. Default Kafka deletes nothing, and by arithmetic would then fill
  the disk before its half-load phase, so that phase moved to a fresh cluster.
- To fit the time, the NATS + KV and ElasticMQ rows ran only at saturation. The last row, batched ElasticMQ, was still cut off.
- Default Kafka on one queue measured 1,183 a second after 2.4 million messages in the warm-up. It was not diagnosed or repeated,
  and is not counted as a win for Tideq.
- The whole ran as one job, so no row has its own host wait. That was a mistake: in the runs against `a48d9a3ae1c1` just after, one
  commit ranged from 43,543 to 64,297 a second as the wait went from 234 s to 17 s.
