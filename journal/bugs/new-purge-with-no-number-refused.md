# A new purge with an ID and no number was refused

**Fixed.**

**Found by** an independent tester of our fixes for late calls: for 315 s after a queue was created again, a new ID did not help, though the refusal advises one.

**Cause.** Every attempt but number 1 counted as a retry, and no number is read as 0.

**Fix.** Only a number above 1 marks a retry. With no number, the deleted queue is asked whether it had that purge.

**Test.** `RetriedPurgeTest.aPurgeWithAnIdAndNoNumberIsRefusedOnlyIfTheDeletedQueueHadIt` failed before.

**Cost.** Such a purge takes one more commit, and needs the deleted queue's shard.
