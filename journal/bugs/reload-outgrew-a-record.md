# A node that had missed very many deletions stopped at each start

**Fixed.**

**Found by** an independent tester of the catalog, by reading. It was shown in a test, and not on real processes.

**Cause.** When a copy is reloaded, the keys that it no longer has were removed in one record of the node's log, which takes 32 MiB.

**Fix.** They go in records of 10,000, and the copy counts as whole only after the last.

**Test.** `CatalogCopyTest.reloadRemovesMoreThanFitsOneRecordOfTheLog` broke that limit before.

**Cost.** None.
