# Lapsed leases stayed charged

**Fixed.**

**Found by** an independent tester of the queue engine. A tenant with nothing in flight on one queue got `OverLimit` on another, at 1,610.

**Cause.** The 64 bytes that let a receive be replayed went only when the record changed.

**Fix.** Each entry holds its end in spare bits, and every replica's sweeper drops it after the 5 minutes. The first version went by the loop's clock, and so kept entries 5 more minutes after each restart. It goes by log time.

**Test.** `QueueMemoryTest.leasesThatCanNoLongerBeReplayedAreNotCharged` failed before. The tester's script and its control pass.

**Cost.** A walk over a queue's entries, at most every 8 s, while some are that old. A lapsed lease is still charged for those 5 minutes, since it can be replayed.
