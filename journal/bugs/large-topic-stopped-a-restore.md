# One large topic stopped every tenant's restore

**Fixed.**

**Found by** an independent test of backups, on real processes.

**How it showed.** A backup of 0.3.0 had one tenant's topic of 6 MB. On new nodes of 256 MB nothing was restored, even with `--tenant` for another.

**Cause.** A node refuses a page that it has no memory to open, and the command gave up at any refused page.

**Fix.** With `--founding` the command has the backup's key. It takes the largest entry out of such a page, restores the rest, and reports that topic as not restored. Skipping the page was rejected, as it holds up to 127 other queues.

**Test.** `LargeTopicTest.aTopicThatASmallNodeCannotHoldKeepsNothingElseFromBeingRestored`.

**Cost.** A cluster whose own nodes have shrunk since the backup needs `--founding` for this too.
