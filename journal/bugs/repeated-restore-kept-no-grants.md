# A repeat with --keep-grants mended nothing

**Fixed.** No release had it.

**Found by** an independent test of restores, on real processes.

**How it showed.** An operator who learnt from the report that grants were left out could not get them back, short of deleting the queues.

**Cause.** A restore changed nothing that exists. We had [judged](new-cluster-lost-every-grant.md) that a queue which a restore left without a grant cannot be told from one whose owner withdrew it. By its settings it cannot.

**Fix.** A restored queue keeps the backup's `LastModifiedTimestamp`, which is thus before its creation. Any change by its owner ends that, on a node of 0.3.0 too.
A repeat adds grants and subscriptions only to such a queue, only from a backup that is no older than its settings, and only if those are exactly what a restore made of that backup.
A marker among the queue's documents was rejected: 0.3.0 would keep it through a withdrawal.

**Test.** `RestoredGrantsTest.aRepeatThatKeepsGrantsBringsBackThoseThatTheOwnerHasNotWithdrawnSince`.

**Cost.** Once an owner has changed anything, even a tag, only the owner can grant again. No format changes.

**What the fix broke.** An independent test of it repeated a plain restore into a new cluster while a former partner happened to be suspended. That revived a withdrawn grant on a queue in use, since a repeat went by the rule for a first restore.
Only `--keep-grants` now adds one. `RestoreScreenTest.aRepeatAddsAGrantOnlyOnTheOperatorsWordThoughThePartnerIsNowSuspended` failed before.
