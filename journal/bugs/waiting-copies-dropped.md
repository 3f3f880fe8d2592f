# Copies that waited for a deleted queue were dropped, despite a `RedrivePolicy`

**Fixed,** for what is published once the cluster has version 8.

**Found by** an independent test of topics. A tenant over its quota deleted its queue and made it again. The 20 copies that had waited reached neither the new queue nor the dead-letter queue.

**Cause.** The dead-letter queue was considered only at the publish. The topic's shard knew of none.

**Fix.** A publication names each addressee's fallback, and copies that the deleted queue refuses take [a detour](../../docs/internals/moves.md#topics).

**Rejected.** Looking the dead-letter queue up at delivery needs no new form. But a shard cannot judge policies, and two leaders could choose two queues for one copy.
Sending by the fallback's own lane fails too: its inbox keeps one highest number, and would take the older copies for repeats.

**Cost.** 25 more bytes for each addressee, in a publication with any fallback. Two deleted queues with one fallback give it a copy each.

**Test.** `SharedTopicsTest.whatWaitsForAQueueThatIsDeletedGoesToTheDeadLetterQueue`, `TopicTest.onlyCopiesThatADeletedQueueNeverTookGoToTheirFallbackThoughThatHasHadLaterOnes` and `aDetourOutlastsRestartsAndLostAnswers`.
