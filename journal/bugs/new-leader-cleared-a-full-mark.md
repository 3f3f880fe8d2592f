# A new leader of the catalog let a full tenant send again

**Fixed,** unless that leader too has started since the shard went down, or another shard was down first. Nothing was lost.

**Found by** reading [the fix that caused it](dead-shard-stopped-the-meter.md), and then shown in simulation. It was not shown on real processes.

**How it showed.** A tenant's `stored-mb` was spent on a shard that then lost its majority. After a failover of the catalog the tenant was no longer full, and could store its quota again on other shards.

**Cause.** Only the leader knew what a full tenant held in each part. The next took a silent part for empty.

**Fix.** The catalog's other replicas count the tenants that are marked full too, and write nothing. One that has had no whole count keeps none, so as leader it still waits a round before it clears a mark.

**Rejected.** Keeping the mark while any part is silent, which refuses a tenant for an empty queue on a dead shard. And storing the counts in the catalog: a write for each change of them, and a new table.

**Test.** `StorageMeterTest.aNewLeaderKnowsWhatAFullTenantHoldsOnADeadShard` failed before, with the bytes on the dead shard. With them on a sound one it holds that the mark still goes.

**Cost.** A full tenant's queues are counted three times a round instead of once.

**A second gap is open.** An independent tester of the fix showed it on real processes: if another of the tenant's shards was down first, a follower never has a whole count, so no restart is needed.
It should keep a count whose bytes reach the limit, which is untried. `StorageMeterTest.aLeaderThatHasStartedSinceKnowsItToo` is expected to fail, and shows the first gap only.
