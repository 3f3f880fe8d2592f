# A store with a private authority could not be used

**Open.**

**Found by** a tester (a model), on real processes. `backup start` failed with "PKIX path building failed", and named no remedy.

**Cause.** `StoreOptions` and `Place` have no authority, and `AWS_CA_BUNDLE` is ignored.

**Fix.** None has been tried. The setting would have to carry it to the nodes.

**Test.** `StoreOptionsTest.theStoresAuthorityIsTakenFromTheBundle`, marked `@KnownBug`.
