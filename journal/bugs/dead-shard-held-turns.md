# Changes on a dead shard held up their tenant's other changes

**Fixed.**

**Found by** an independent tester of [the turns](bursts-of-queue-changes.md), which had caused it. Clients retried changes of 40 queues with large tags whose shard was down. Their tenant's changes on sound shards took 3 to 9 s.

**Cause.** A change kept its part of its account's 256 KiB while it waited 10 s for its shard.

**Fix.** It gives that back once it has waited 50 ms for a shard, a hold or its dead-letter sources. It keeps its queue's turn, or each of a burst on one queue would hold a copy again.
Giving it back at once doubled the copies of a burst on sound shards, which `ChangeBurstTest` caught.

**Test.** `SilentCatalogTest.changesThatWaitForADeadShardHoldUpNoOthersOfTheirAccount`, which failed before.

**Cost.** Each loop can hold one more copy of the entry of each queue that waits for its shard.
