# A deleter's slow clock let a repeated purge empty the next queue

**Fixed.**

**Found by** an independent tester of our fixes for late calls: a proxy repeated a purge, and 5 of 5 acknowledged sends to the name's next queue were lost.

**Cause.** To spare a client with a slow clock, we dated a deletion by the earlier of the node's clock and the deleter's. But the purger may be another client.

**Fix.** A purge that was signed between those two times asks the deleted queue whether it had that purge.

**Test.** `RetriedPurgeTest.aDeletersSlowClockDoesNotLetARepeatedPurgeReachTheNextQueue` failed before.

**Cost.** Such a purge takes one more commit, and needs the deleted queue's shard.

**Later.** A purger whose clock was ahead of both still got through. Now [every purge asks](purge-lock-out-by-wall-clocks.md), whenever it was signed.
