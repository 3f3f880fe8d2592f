# Expiry fell behind a busy cluster

**Open.**

**Found by** a tester (a model), on real processes. At 60 ms a call the store passed 500 MiB and was still growing. With no delay it stayed under 200.

**Cause.** One thread deletes for the whole cluster, and `S3Store.deleteFolder` makes a call for each object.

**Fix.** None has been tried. `DeleteObjects` takes 1,000.

**Test.** `S3StoreTest.aFolderIsDeletedInFewCalls`, marked `@KnownBug`.
