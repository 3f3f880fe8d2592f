# A queue that was changed in its first second left the listing

**Fixed.** No release had it.

**Found by** an independent test of upgrades. Before finalizing, it created a queue, subscribed it and set its policy, as apps do. Another client's listings missed 28 of 30 such queues for a moment.

**Cause.** A pending creation is not listed until its topics know of it. It was told from a pending change by its two timestamps being equal, and by a field that only version 8 stores.

**Fix.** From version 8 a change is dated at least a second after the creation. Before that, every entry that has been rewritten is listed.

**A first fix** only dated the change, in every version. A second test made it through a node of 0.3.0, which still wrote equal dates.

**Rejected.** Going by the rewrite for good. The cluster itself can rewrite a pending creation, which would then open too early and lose publishes.

**Cost.** `LastModifiedTimestamp` can be up to a second ahead.

**Test.** `TopicLinkTest.aQueueThatIsChangedInTheSecondOfItsCreationStaysListed` failed before.
