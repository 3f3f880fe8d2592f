# A bucket with Object Lock refused every upload

**Open.**

**Found by** a tester (a model), on real processes behind a relay that applied S3's rule. S3 requires `Content-MD5` or a checksum there. Nothing was run against AWS.

**Cause.** `S3Store.connect` turns checksums off, and `create` adds none.

**Fix.** None has been tried. `Content-MD5` would do.

**Test.** `S3StoreTest.anUploadHasTheChecksumThatObjectLockDemands`, marked `@KnownBug`.
