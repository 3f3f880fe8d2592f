# Replaying other systems' failures

**Decision.** Each of these failures, reported of another replicated store or queue, has a [fault scenario](../docs/internals/fault-tests.md) on real processes. Most also have a test in simulation. The numbers are those of the reports in each project's tracker.

| # | The failure elsewhere | Scenario | In simulation |
|---|---|---|---|
| 1 | Dedup IDs forgotten after a purge and a restart (nats-server 3272) | `dedup-after-purge` | |
| 2 | A retry dropped as the duplicate of a send that was lost (pulsar 5218) | `isolated-leader` | `StandardQueueTest` |
| 3 | Duplicates after a leader's death (redpanda 3039) | `retry-storm` | |
| 4 | Old answers from a node that has just restarted (nats-server 4162) | `restarted-follower` | `BarrierTest` |
| 5 | Stale reads after a pause (etcd 20418) | `paused-leader` | `BarrierTest` |
| 6 | Several winners of one revision (nats-server 3375) | `contended-receive` | |
| 7 | Timers racing acknowledgements (kafka 20286) | `expiry-race` | `ViewTest` |
| 8 | A purge that disturbs its neighbours (nats-server 2607) | `cleanup-race` | `FieldReportsTest` |
| 9 | A purge that leaves messages behind (nats-server 3528) | `deep-purge` | `FieldReportsTest` |
| 10 | Listings that skip or repeat under churn (nats.py 995) | `listing-churn` | `FieldReportsTest` |
| 11 | Acknowledged writes lost in a power cut (nats-server 7564) | `stalled-disks`; [`record`](../docs/guarantees.md#checking-your-own-cluster) | `ReplicationTest`, `CrashTest` |
| 12 | Bit flips on a minority lose data (nats-server 7549) | `damaged-files` | `DamageTest`, `RepairTest` |
| 13 | A wiped node elects one that lags (nats-server 2792) | `wiped-voter` | `SuspicionTest` |
| 14 | Entries lost in a crash during compaction (raft-engine 288) | `kills-during-cleanup` | `CleanupTest` |
| 15 | A few stuck messages fill the disk (rabbitmq-server 15473) | `stuck-messages` | `CleanupTest`, `SweeperTest` |
| 16 | A full node cannot reclaim space (bookkeeper 571) | `full-disk` | `ReclaimTest`, `StreamWritesTest` |
| 17 | Scattered deletes slow the queue (nats-server 7487) | `delete-holes` | `MessageIndexTest` |
| 18 | Indexes outgrow the heap (nats-server 8485) | `small-heap` | `DedupTableTest` |
