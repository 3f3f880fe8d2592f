# S3's 409 ended a restore

**Open.**

**Found by** a tester (a model), on real processes behind a relay that gave S3's errors. Hosts that restore with `--node` all write the seal. S3 may answer `409 ConditionalRequestConflict`, and asks for a retry. A second run succeeded.

**Cause.** `S3Store.create` knows only 412.

**Fix.** None has been tried.

**Test.** `S3StoreTest.aConditionalWriteIsRepeatedAfterAConflict`, marked `@KnownBug`.
