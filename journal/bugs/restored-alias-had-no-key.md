# A restored queue refused sends, and the status was silent

**Fixed.**

**Found by** the work on [encryption at rest](../encryption-at-rest.md).

**How it showed.** After a restore into a cluster without `master-keys`, a queue that named an alias refused every send. Nothing told the operator.

**Cause.** The status looked only for keys that the catalog had put to use, and a backup holds none.

**Fix.** The restore's report and `tideq status` name the alias. Refusing the queue was rejected: its topics would come back without it, and drop its copies.

**Test.** `BackupTest.theStatusNamesAnAliasThatARestoreHasLeftWithoutItsKey`.

**Cost.** None.
