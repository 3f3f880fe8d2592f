# A subscription's FIFO dead-letter queue got a group out of order

**Fixed.** No release had it.

**Found by** an independent test of links, which published one group serially while the subscribed queue was deleted. The dead-letter queue had 315 to 321, and then 0 to 314.

**Cause.** The copies that waited took [a detour](waiting-copies-dropped.md). Later ones were addressed straight to the dead-letter queue, and nothing ordered the two lanes.

**Fix.** `LaneOrder` holds later copies back until the deleted queue's lane and its detour are empty, and holds a detour behind earlier direct copies.
A publish passes a queue by only under a version of the topic that is later than the deletion. So a copy of the catalog that has that version knows of the deletion, and one that lags assumes it.

**Rejected.** Waiting for every lane that might yet be diverted would let one full queue hold up a shared dead-letter queue. Merging all detours by number would move interleaved ones a message at a time.

**Cost.** A FIFO dead-letter queue's copies from a topic wait if the deleted queue's shard fails before it has refused its backlog.

**A limit.** Copies can wait for a full queue that then denies the topic, and is deleted only later. What was published in between is already in the dead-letter queue, ahead of them.
As it sends those, the topic cannot know whether the queue will be emptied or deleted. To wait for that would let a full queue hold up another for 14 days, which a topic promises not to do.
The test that demanded this order is now `aFullQueueThatDeniesTheTopicDoesNotHoldUpItsFallbackAndLosesNothingOnceDeleted`.

**Test.** `TopicTest.whatIsPublishedAfterADeletionWaitsForTheDetour` and `aDetourWaitsForEarlierCopiesOnItsTargetsOwnLane`.
