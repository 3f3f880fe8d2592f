# Publishes were lost after a listing had left a deleted queue out

**Fixed.**

**Found by** an independent test of links. Before the upgrade was finalized, a client waited until `ListQueues` omitted a queue, and then published. None of 30 messages reached the subscription's dead-letter queue.

**Cause.** The listing dropped an entry as soon as its deletion began, while its topics still addressed it. From version 8 a detour hid the loss.

**Fix.** One rule, `TopicLinks.isListed`, shows a creation or a deletion only once its links are in force.

**Rejected.** A listing that waited for the links would fail for the whole tenant while one topic's shard is down.

**Cost.** While its deletion is unanswered, a queue may be listed though another call has been told that it is gone.

**Test.** `TopicLinkTest.aDeletedQueueIsListedUntilItsTopicKnowsOfIt`.
