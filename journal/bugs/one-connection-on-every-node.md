# Every node allows a tenant one connection, whatever its quota

**Open.** No fix was tried.

**Found by** a tester (a model), on unchanged processes of 0.4.0.

**How it shows.** With a quota of 2, six workers on six nodes kept six polls under way.

**Cause.** `Level.limit` is at least 1.

**A fix to try.** Below 1, admit a call by chance.

**Test.** `RateArbiterTest.aQuotaOfTwoCallsHoldsOnSixNodes`, expected to fail.
