# A jump of the wall clock let a late purge reach the name's next queue

**Fixed in part.** It is open while the deleted queue's shard is down too. It can lose messages.

**Found by** reading, and then shown in simulation. It was not shown on real processes.

**Cause.** For how long a purge was kept from a re-created queue went by the wall clocks of two nodes. A node that was over 315 s ahead, or 60 s for a call with no ID, took the deletion for old. Signatures work up to 15 minutes off.

**Fix.** Every purge asks the queues of its name that were deleted in the last 35 minutes, which covers two clocks that are each 15 minutes out. Their marks end by log time.

**Tests.** `LatePurgeTest.aJumpOfTheWallClockHidesNoPurgeOfADeletedQueueAndAnOldOnesShardIsNotNeeded` and `RetriesTest.aPurgeWithNoIdThatTheDeletedQueueLocksOutIsRefusedWhateverTheWallClockSays` failed before.

**What remains.** Past 315 s by the wall clock, a deleted queue that does not answer within a second is passed over, or its shard would stop purges for 35 minutes. So a wrong clock together with that outage still lets one through. `aJumpOfTheWallClockHidesNoPurgeOfADeletedQueueWhoseShardIsDown` is expected to fail.

**Cost.** One more commit for each such queue, and a second's wait if its shard is down.
