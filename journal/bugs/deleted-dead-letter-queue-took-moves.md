# Messages set out for a dead-letter queue that had long been deleted

**Fixed.**

**Found by** an independent test of the core.

**How it showed.** While the shard of a deleted dead-letter queue was down, a message past `maxReceiveCount` was stuck, with its FIFO group. Its worker's delete got 404, and the job ran again after the outage.

**Cause.** Each message learned only from that shard's own refusal that the target had gone.

**Fix.** `Receive.mayTake` also goes by the node's copy of the catalog. As after a refusal, the message is delivered again once the catalog has said that no queue has the name.

**Test.** `DeadLetterLinkTest.deletedDeadLetterQueueWhoseShardIsDownHoldsUpNoMessage`.
