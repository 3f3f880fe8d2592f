# After `accept-loss`, a deleted queue's bodies came back and took room

**Fixed** by [recovering in place](../recovering-in-place.md), which drops what the catalog has deleted. `MissedDeletionTest` has either store behind, and both. What follows is the record from before.

Then: Open. It was found too late for a fix to be tested, and none was tried. No message is lost.

**Found by** an independent tester of recovery. The survivor had missed a deletion. All three disks then held 126 MiB for empty queues, and the shard refused sends after 21 MB. That was on real processes, with a control that passed.

**Cause,** by reading. `Salvager.unfinished` looks only at subjects that the catalog names, so a closed one with no queue is never dropped. It should stay until its old retention ends.

**What a fix needs.** Drop closed subjects that no queue has.

**Test.** `MissedDeletionTest.deletionThatTheSurvivorMissedFreesTheBodies` is expected to fail.
