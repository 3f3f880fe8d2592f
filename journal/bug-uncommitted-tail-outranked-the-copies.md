# `accept-loss catalog` preferred a survivor's uncommitted writes to newer copies

**Fixed**, unless those writes changed again every key on which the two histories differ, or [no copy saw the majority's writes](bug-tail-took-subjects.md).

**Found by** an independent tester of recovery, on real processes. The catalog's leader crashed with creations in its log that were never committed. The other two went on, and then lost their disks.
After `accept-loss catalog`, four queues were gone with 60 messages, another tenant received some of those, and a revoked key worked again.

**Cause.** The survivor commits its whole log, and each write takes the next revision, which the lost majority had given to another. The restoration compared only the numbers. A subject is a revision, so two queues shared one.

**Fix.** A survivor that is at or beyond the best copy first compares itself with that, page by page. If they differ in a key that it has not changed since the copy's revision, the copy is restored.
No poll is answered while such writes are being applied. That last part is from reading, and has no test.

**Not taken.** Always restoring the copy would lose an acknowledged write that only the survivor's log has. Copies know no terms, so comparing those needs a new format.

**Tests.** `ForkedCatalogTest.writesThatWereNeverCommittedDisplaceNoneThatACopyHas` failed before with 30 such writes. The other test there guards the other side.

**Cost.** Such a restoration reads the whole copy once, and starts again if that copy's node dies.
