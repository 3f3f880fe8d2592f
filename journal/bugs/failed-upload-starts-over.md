# One refused object began a shard's upload anew

**Open.**

**Found by** a tester (a model), on real processes. With `503 SlowDown` for 5 s in every 20, two minutes gave no cut and over four dead copies.

**Cause.** `RunWriter.flush` fails the upload after the SDK's three attempts, and `Upload` then gives no part to build on. `Expiry.run` does nothing while there is no cut.

**Fix.** None has been tried. The writer could repeat the object.

**Test.** `BackupFaultsTest.anUploadGoesOnWhereItFailed`, marked `@KnownBug`.
