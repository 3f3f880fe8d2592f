# A restoration that lost its donor left a mixture of two catalogs

**Fixed.**

**Found by** an independent tester of the operator's tools, by reading. It was shown in simulation, not on real processes: the catalog had a newer copy's first pages and its own last ones. A first try with a catalog of one page showed nothing.

**Cause.** When the donor died, the next try saw no copy newer than the catalog's revision, and reopened the catalog as it was.

**Fix.** A catalog with entries newer than its revision is copied over from the newest whole copy, even an older one. A restoration whose first pages only removed entries left none, and still ended in a mixture. So its first page now carries one such entry, of no table.

**Test.** `BrokenRestorationTest`. Four cases of `norDoesOneWhoseFirstPagesOnlyRemoveEntries` failed without that entry.

**Cost.** Changes that only the dead donor and the half-restored catalog had are lost with the rest.
