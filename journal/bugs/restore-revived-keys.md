# A restore revived revoked keys, and missed a page that was cut out

**Fixed.**

**Found by** a review of [our own notes](../restoring-the-catalog.md), and then shown on real processes by the tests below.

**Cause.** Only a tenant that was known to be removed came back suspended. But a catalog that has lost a tenant, as by going back to a cold copy, has lost the revocations of its keys too.
Pages were sealed one by one, and nothing said which came next.

**Fix.** Every tenant that a cluster restores from its own backup is suspended until the operator resumes it. Each page is sealed with where it starts and ends, and the command checks that chain before it changes anything.
The pages of older builds have none, so there it checks only the count of entries.

**Another cluster's backups.** A new cluster that is given `--founding` sees the same file whether or not a key was revoked after it. That was first called impossible, since the manual promised that keys work at once after a move.
But the operator can know, so those tenants are now suspended too, and the changelog has the step. `BackupTest.aNewClusterRefusesAKeyThatWasRevokedAfterTheBackup`, in `cluster`, failed before.

**Test.** `BackupTest.aTenantThatItsClusterHasLostComesBackSuspended` and `aBackupThatLacksAPageIsRefused`, in `acceptance`. Both failed before.

**Cost.** A `tenant resume` for each such tenant.
