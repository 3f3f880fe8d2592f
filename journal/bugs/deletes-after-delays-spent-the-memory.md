# Deletes after FIFO delays had ended spent the memory for queues

**Fixed.**

**Found by** an independent test of [the fix](../sifting-behind-delays.md) for the search behind delays. On a node of 256 MB it received 10 messages from behind 80,000 delayed groups, and deleted them after those delays had ended.
Then 29 of 30 receives got `OverLimit`, as did another tenant's delayed send.

**Cause.** A delete advances the search to its message, so that a follower keeps up with its leader. That assumed that the leader's picks had passed everything before it, which is false behind a delay.
Each delete made up to 8,192 groups on every replica, with no check of memory.

**Fix.** That search stops at the first visible message of an unknown group, so it adds no group, however its message was picked. Such a group is free, so a receive soon takes it, and the next delete goes on from there.

**Wrong guess.** That a delete by ID did the same. A test of it passed before the fix, since only a picked message advances the search.

**Test.** `QueueMemoryTest.deletesFromBehindManyGroupsWhoseDelaysHaveEndedTakeNoMemory` was charged 7.7 MB before, and now under 64 KB.
