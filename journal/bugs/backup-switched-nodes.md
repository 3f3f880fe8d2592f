# A backup that went on at another node could lack queues

**Fixed.**

**Found by** an independent tester, by reading, and shown in simulation.

**Cause.** Only the first page waited for a current copy. If its node then failed, the command read the rest from the next node, whose copy could be of any age. Queues were missing, and the backup was not marked stale.

**Fix.** The cursor carries the revision of the copy that gave the last page. A node with an older one catches up first, or answers 503.

**Test.** `BackupTest.aBackupThatGoesOnAtAnotherNodeLacksNoQueueFromBeforeItsStart`, in `cluster`, failed before.

**Cost.** If the catalog has no majority and the only node with so new a copy dies, the backup must be begun again.
