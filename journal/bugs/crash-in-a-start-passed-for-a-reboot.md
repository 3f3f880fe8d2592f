# A crash in a start passed for a reboot

**Fixed** before any release had it.

**Found by** a tester (a model), from reading, and shown on three real nodes. Node 3 was dead. Node 2 started with its clock 5 s ahead and syncs of 300 ms, and was killed just after it had met node 1.
Its next start said that the machine had no mark of the disk. Sends got 503 for the 40 s that we waited, and would have until node 3 or an operator came. Nothing was lost.

**Cause.** [The mark](../proving-a-disk-current.md#the-mark) names two runs: the last that promised, and the last that began. Clocks that disagree end a run, here before its first promise.
Until the next run was written, the disk's last run was neither of the two.

**Fix.** A run that ends puts itself into the mark first, unless the mark has been erased. No further disk passes: one whose last run is that one passed a moment earlier too.

**Test.** `OrdinaryReturnsTest.soItDoesAfterACrashInAStartThatMeetsAnotherTimeOfDay`, which crashes at each of 30 steps. Without the fix, the group stayed closed after the twelfth.
