# A directory that hung kept the backup from a sound store

**Open.**

**Found by** a tester (a model), on real processes. `backup start` to a sound directory failed with "the store has not answered its earlier calls", also after `backup stop`.

**Cause.** `Participant.errands` counts the hung uploads, and outlives the setting. `DirectoryStore` has no deadline.

**Fix.** None has been tried. Errands could be counted for each setting.

**Test.** `BackupFaultsTest.uploadsThatHangDoNotHoldUpAnotherStore`, marked `@KnownBug`.
