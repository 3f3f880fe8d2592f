# A restored orphan stored a resend again

**Fixed.**

**Found by** an independent test of orphans, with a queue that was widened after its sends, and a FIFO queue that deduplicated by group.

**Cause.** Its shards had the dedup IDs. But where to look for them was in the lost entry: the former widths, and the scope.

**Fix.** A restored orphan is taken to have had every narrower width, and both scopes. Both lapse after a dedup window, as after any change.

**Cost.** For five minutes its sends make those look-ups.

**Test.** `WidenedOrphanTest` and `DocumentsTest.aFifoOrphansKeysAreSoughtUnderBothScopes`.
