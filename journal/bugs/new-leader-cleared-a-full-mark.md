# A new leader of the catalog let a full tenant send again

**Fixed,** at the second attempt. Nothing was lost.

**Found by** reading [the fix that caused it](dead-shard-stopped-the-meter.md), and then shown in simulation. It was not shown on real processes.

**How it showed.** A tenant's `stored-mb` was spent on a shard that then lost its majority. After a failover of the catalog the tenant was no longer full, and could store its quota again on other shards.

**Cause.** Only the leader knew what a full tenant held in each part. The next took a silent part for empty.

**A fix that failed.** The catalog's other replicas counted full tenants too, in memory. That did nothing for a leader that had started since. An independent tester then showed, on real processes, that a follower kept no count if another of the tenant's shards was down first.
A third gap came from reading: nothing was remembered of a tenant below its quota, so one at 99% on a dead shard could store 100% more.

**Fix.** The counts are in the catalog, by shard, for every tenant with a quota. They are written with each mark, and once they are off by a sixteenth of the quota. That answers what had spoken against it, a write for each change. The followers count nothing.
A mark with no counts, as before version 8, stays while any part is silent.

**Test.** In `StorageMeterTest`, these failed before: `aLeaderThatHasStartedSinceKnowsItToo`, `aNewLeaderKnowsItThoughAnotherShardWasDownFirst` and `whatATenantBelowItsQuotaHoldsOnADeadShardCountsToo`.

**Cost.** A new table. While one part gives no count, its tenant's count for that whole shard cannot fall. Until an upgrade is finalized, a full tenant with any queue on a dead shard stays full.
