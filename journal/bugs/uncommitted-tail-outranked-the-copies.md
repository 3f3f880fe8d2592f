# `accept-loss catalog` preferred a survivor's uncommitted writes to newer copies

**Fixed.**

**Found by** an independent tester of recovery, on real processes. The catalog's leader crashed with creations in its log that were never committed. The other two went on, and then lost their disks.
After `accept-loss catalog`, four queues were gone with 60 messages, another tenant received some of those, and a revoked key worked again.

**Cause.** The survivor commits its whole log, and each write takes the next revision, which the lost majority had given to another. The restoration compared only the numbers. A subject is a revision, so two queues shared one.

**First fix.** A survivor that is at or beyond the best copy first compares itself with that, page by page. If they differ in a key that it has not changed since the copy's revision, the copy is restored.
No poll is answered while such writes are being applied. That last part is from reading, and has no test.

**Not taken.** Always restoring the copy would lose an acknowledged write that only the survivor's log has. Copies know no terms, so comparing those needs a new format.

**Second fix.** The comparison of contents missed a tail that had changed again every key on which the two histories differ. It is gone: [copies now know terms](../choosing-the-catalogs-copy.md).

**Tests.** `ForkedCatalogTest.tailThatRewroteEveryKeyInDisputeDisplacesNothingEither` failed before the second fix. `ForkedCatalogTest.writesThatWereNeverCommittedDisplaceNoneThatACopyHas` failed before the first, with 30 such writes. A third test there guards the other side.
