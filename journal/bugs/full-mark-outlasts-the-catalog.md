# While the catalog is down, a tenant that has emptied its queues still gets `OverLimit`

**Open.** No fix was tried.

**Found by** a tester (a model), on unchanged processes of 0.4.0.

**How it shows.** The queue's shard was sound and its count 0. 25 s later every send still got a final 403.

**Cause.** Only `StorageMeter`, on the catalog's leader, clears `Tenant.full`, and `Callers.isFull` trusts the mark at any age.

**A fix to try.** Answer 503 while the node is out of touch with the catalog. The test looks at the mark, so that fix would move it to the gateway.

**Test.** `StorageMeterTest.aTenantThatEmptiesItsQueueIsNotCalledFullForWantOfTheCatalog`, expected to fail.
