# A survivor that had missed a rotation could not be backed up

**Fixed.**

**Found by** an independent test of keys. `status` [used the earlier key](rotated-admin-key-barred-recovery.md), but `catalog backup` failed with "No majority".

**Cause.** The backup has its own connection, and always signed with the newest key.

**Fix.** It chooses its key as other commands do.

**Cost.** One more call for each page, once the key has been rotated.

**Test.** `AdminKeyChoiceTest.aBackupUsesTheEarlierKey` failed before.
