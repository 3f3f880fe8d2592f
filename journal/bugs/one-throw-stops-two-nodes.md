# An unexpected exception in one read stops its shard's leader, and then the next

**Open.** No fix was tried.

**Found by** a review.

**How it shows.** With a planted throw, one `SearchMessages` stopped two nodes of three within 75 ms.

**Cause.** Any exception on a shard's loop stops the node, and the router repeats an unanswered call at the next leader. By reading, a catalog row that cannot be decoded would stop every node.

**A fix to try.** End a call that writes nothing with a refusal that no router repeats, once it has freed what it holds.

**Test.** `FailoverTest.aSearchThatThrowsStopsNoNode`, expected to fail.
