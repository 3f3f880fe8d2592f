# Acknowledged publishes reached no queue

**Fixed.**

**Found by** independent tests of topics, of backups and of orphans, with no fault. A client that had sent to a queue which was just created again, or had been told that it was gone, then published.
Of 216 such publishes, 36 and 69 were in no queue. A restored topic lost its first publishes, and so did a restored orphan's topics.

**Cause.** The change was settled first, and its caller mended the topics' links afterwards. A gateway takes a broken link for a deleted queue. A restore made topics with every link broken, and an orphan's restore mended none.

**Fix.** [Links come into force within the pending change](../links-between-queues.md), whoever finishes it. A backup's topics are restored after all its queues.

**A hole in the first draft,** seen in reading: the mending of a restored queue's own dead-letter link could overwrite its pending creation, and the new version took the topic's link for an old one. So no pending version is overwritten before its links are in force.

**Cost.** See the decision.

**Test.** `InterruptedChangeTest` stops seven kinds of change after each write, by a kill or by a stop of the catalog, while clients publish, send and receive through a current and a lagging node. All 14 cases failed before.
