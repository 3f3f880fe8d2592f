# Three seconds without the store ended `restore-queue`

**Open.**

**Found by** a tester (a model), on real processes. It exited with 1, and the new queue had 2,000 of 6,000 messages.

**Cause.** `QueueReadings.begin` turns every failure into a final 400, which the command does not repeat.

**Fix.** None has been tried. It could answer 503, unless an object is bad.

**Test.** `BackupFaultsTest.aReadThatTheStoreFailsMayBeRepeated`, marked `@KnownBug`.
