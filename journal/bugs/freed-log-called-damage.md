# `status` called a sound disk damaged

**Fixed.**

**Found by** a tester (a model), on three real nodes of 0.4.0.

**How it showed.** A follower came back from a pause of 6 s, on nearly full disks. For a second `status` said that its leader's log was damaged, and to replace that disk, which held one of two current copies.

**Cause.** The leader's window still named entries whose segments had been freed. Each failed read counted as damage until the next tick.

**Fix.** A failed read counts only if its file is still in use. A file leaves that list before it is renamed or shredded, so there is no race. Files that are missing at a start are found apart from reads, as before.

We kept the window as it is, since the log's cache can still serve entries whose files are gone.

**Test.** `ReclaimTest.readOfAFreedRecordIsNoSignOfDamage` failed before. The fix costs nothing.
