# A healthy queue's `CreateQueue` got 503 for another shard's outage

**Fixed.** The third case needs version 8.

**Found by** an independent test with one shard of five down.

| What got 503 | Cause | Fix |
|---|---|---|
| A call that names a dead-letter queue on that shard | The gateway had the target's shard confirm its route. | It asks the catalog. |
| Any change of a queue whose topic is on it, once someone had tried to tag the topic | It finished each topic's pending change. | It waits only for a link that was made for its own change. |
| Creating a dead-letter queue whose source is on it | It waited for the source's new link. | [The source's shard asks for itself](../links-between-queues.md#dead-letters). |

**Cost.** The third takes a second longer than usual.

**Test.** `DocumentsTest.aSourceIsDeclaredWhileItsTargetsShardIsDown`, `TopicLinkTest.aTopicsStuckChangeHoldsUpNoChangeThatLeavesItsLinkAlone` and `DeadLetterLinkTest.sourceThatCannotBeMendedHoldsUpNoCreationAndStillUsesTheNewQueue`.
