# A versioned bucket kept purged messages for good

**Open.**

**Found by** a tester (a model), on real processes. Purged messages outlasted their cuts. The manual seemed to forbid the rule that cures it, and now allows it.

**Cause.** `S3Store.delete` names no version, so S3 only adds a marker.

**Fix.** None has been tried.

**Test.** `S3StoreTest.anObjectIsDeletedWithItsVersion`, marked `@KnownBug`.
