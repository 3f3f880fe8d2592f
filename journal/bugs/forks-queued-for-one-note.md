# Forks that all created one queue under one ID waited in line to write a note

**The cause that we could find is fixed.** The tester's run was not repeated.

**Found by** an independent tester: a fifth of 600 `CreateQueue` calls that shared a doubtful ID got 503.

**Cause.** An answer that changes nothing waits for a note of its call. Under a doubtful ID each request had its own, and all lie in one row, so they were committed one after another.

**Fix.** No note is written if one with the same attempt number and second is there, as was the rule for calls with no ID. That note stops every attempt that the new one would.

**Test.** `RetriedChangeTest.forksThatAllCreateOneQueueUnderOneIdNeedNotEachWriteANote` failed before, with a write for each of its 30 calls.

**Cost.** None.
