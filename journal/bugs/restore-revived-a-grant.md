# A restore brought back a withdrawn grant

**Fixed.**

**Found by** an independent test of backups, on real processes.

**How it showed.** An owner withdrew a grant after a backup, and the queue was deleted and restored. The former partner received its new messages at once.

**Cause.** The queue came back with its saved policy, under an active tenant.

**Fix.** A restore leaves out what involves other accounts, and names them. [What a restore shares](../what-a-restore-shares.md) has the options.

**Test.** `RestoredGrantsTest.aWithdrawnGrantStaysWithdrawnAndADenialStays` and `aTopicComesBackWithOnlyItsOwnersSubscriptions`.

**Cost.** Grants that should come back need `--keep-grants`.
