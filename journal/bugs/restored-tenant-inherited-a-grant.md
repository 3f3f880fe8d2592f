# A restored tenant inherited another's grant

**Fixed.**

**Found by** an independent test of backups, on real processes.

**How it showed.** A tenant was removed. Another took its account ID, was granted a queue, and was removed too. The first was restored, and read that queue.

**Cause.** Creating and restoring a tenant each had their own checks, and the restore lacked this one.

**Fix.** Both ask `Legacies`.

**Test.** `RestoredGrantsTest.aTenantInheritsNoGrantFromAnotherThatHadItsAccountMeanwhile`.

**Cost.** The tenant is not restored until the grant is withdrawn.
