# Every delete restarted a FIFO queue's search

**Fixed**, at the second attempt. It came with [the fix for a lowered delay](lowered-delay-spent-the-memory.md), and no release had it.

**Found by** an independent test of that fix. 100,000 groups waited behind their own delays, while eight workers served a few new groups a second. On busy cores, polls of 1 s got 503 after 11 s in four runs of six.

**Cause.** So many groups set all 8,192 bits of `SkippedGroups`. Any delete then seemed to free one of them, and the search went round again before an empty receive could end.

**Fix.** Only the going of its delayed head frees a skipped group. `SkippedGroups` keeps the number of the newest such head, and ignores messages after it. That costs 8 bytes.

**What remains.** By reading, the delete of a message older than that head can still start a needless round, as when a delay was lowered, raised and lowered again. Each new stretch still reads the tags before it once.

**Test.** `QueueMemoryTest.deletesOfOtherGroupsDoNotRestartTheSearchBehindDelays`. Before the fix an empty receive after a delete took as long as the first search.

**What went wrong next.** A second test deleted messages whose delays had just ended. That still restarted the search, and with 200,000 groups polls got 503 after 11 s.

**Second fix.** In [the new search](../sifting-behind-delays.md) only the end of a delay that held a message calls for another round, and a receive waits for one whole round, not for the last.

**Test.** `QueueMemoryTest.receivesAreAnsweredWhileTheDelaysBeforeVeryManyGroupsEnd`.
