# Before finalizing, a tenant that had emptied its queues stayed full

**Fixed.** No release had it.

**Found by** two independent tests, of upgrades and of quotas. A full tenant had an empty queue on a shard that was down. It purged the rest, and was still refused 45 s later.

**Cause.** [An earlier fix](new-leader-cleared-a-full-mark.md) moved the counts from the leader's memory to the catalog, which can keep them only from version 8. Until then no mark had counts, so any silent shard might have held everything.

**Fix.** Until version 8 the leader keeps them in memory, as 0.3.0 does.

**Left, until then.** If the catalog's leader fails too, its successor has no counts. If the shards that answer explain the mark, it goes on from those; the first fix missed that, as a second test showed. Otherwise it cannot tell whether the silent shard holds everything or nothing, and keeps the mark. 0.3.0 cleared it, which let a tenant store its quota twice. An operator can remove the quota meanwhile.

**Test.** `StorageMeterTest.emptyQueueOnADeadShardKeepsNoTenantFull` now runs on both versions, and failed on 7.
