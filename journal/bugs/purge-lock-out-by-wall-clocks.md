# A jump of the wall clock let a late purge reach the name's next queue

**Fixed.** It could lose messages.

**Found by** reading, and then shown in simulation. It was not shown on real processes.

**Cause.** For how long a purge was kept from a re-created queue went by the wall clocks of two nodes. A node that was over 315 s ahead, or 60 s for a call with no ID, took the deletion for old. Signatures work up to 15 minutes off.

**Fix.** Every purge asks the queues of its name that were deleted in the last 35 minutes, which covers two clocks that are each 15 minutes out. Their marks end by log time.

**Tests.** `LatePurgeTest.aJumpOfTheWallClockHidesNoPurgeOfADeletedQueueAndAnOldOnesShardIsNotNeeded` and `RetriedPurgeTest.aPurgeWithNoIdThatTheDeletedQueueLocksOutIsRefusedWhateverTheWallClockSays` failed before.

**What that missed.** Past 315 s by the wall clock, a deleted queue that did not answer within a second was passed over, or its shard would have stopped purges for 35 minutes. So a wrong clock together with that outage let one through.
Now a deletion's note has its revision, and it counts as old only once the node has known that for 315 s by its monotonic clock. `aJumpOfTheWallClockHidesNoPurgeOfADeletedQueueWhoseShardIsDown` failed before.
The first test above now lets those 315 s pass before it kills the shard, since it had asked for the very answer that was wrong.

**Cost.** One more commit for each such queue, and a second's wait if its shard is down. For 315 s after a node's start, its purges need the shards of all their name's queues of the last 35 minutes.
