# After a cold copy was restored, no cluster file worked

**Fixed.**

**Found by** an independent test of the operator's tools. The admin key and the authority had both been replaced since the copy.

**Cause.** Only `data/` goes back, which holds the admin keys and not the certificates. The manual switched to the copy's cluster file, which trusts the old authority. Today's file had dropped the old key.

**Fix.** Today's file [keeps earlier admin keys](rotated-admin-key-barred-recovery.md), so the operator goes on with it. The copy's file cannot be made to work: it must not trust an authority that it has never seen.

**Test.** `RotationTest.todaysClusterFileWorksOnAColdCopyFromBeforeARotation`, which fails on 0.3.0.

**Cost.** None. After more than four rotations, or one by 0.3.0, the key has to be taken from the copy's file.
