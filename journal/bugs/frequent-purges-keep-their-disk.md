# A queue that was purged often never freed its disk

**Open.**

**Found by** a tester (a model), on real processes. With five purges a second, an empty queue held 746 and 792 MiB a node after 21 cuts, where the control used 213.

**Cause.** `PurgeHolds.holds` keeps the sweeper off the whole subject while any of its notes is held.

**Fix.** None has been tried. It could spare only what follows the lowest held note's floor.

**Test.** `PurgeHoldsTest.aStoredPurgeFreesItsDiskThoughALaterOneIsHeld`, marked `@KnownBug`.
