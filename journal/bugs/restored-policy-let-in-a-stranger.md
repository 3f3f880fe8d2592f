# A restored policy let in a stranger

**Fixed.**

**Found by** an independent test of backups, on real processes.

**How it showed.** A partner was removed, its grants withdrawn, and its account ID given to another tenant. A restore of the queue and topic opened both to that one.

**Cause.** Reuse of an ID was checked only when a tenant was created.

**Fix.** Even with `--keep-grants`, a grant stays only if the backup has its tenant, and its account is unused or its last tenant has the name that it had in the backup. See [What a restore shares](../what-a-restore-shares.md).

**Test.** `RestoredGrantsTest.keptGrantsAreOnlyThoseToTheSameTenants`.

**Cost.** A condition that names the stranger beside others is lost for all of them.
