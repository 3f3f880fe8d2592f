# A directory that could not be read was taken for missing

**Fixed.**

**Found by** an independent tester of the operator's tools. Three crashed nodes started while every look at `pages/` gave an I/O error. Each set its sound log aside, and after `accept-loss` none of 500 acknowledged messages was left.

**Cause.** `Files.isDirectory` and `Files.exists` answer false for any error. [The fix for failed reads](failed-reads-and-syncs.md) had looked only at reads of files.

**Fix.** Only "no such file" means absence, in listings, in setting aside, and in the look for the mark of corrupt pages. Any other error stops the start.

The same tester found that `inspect` still called a failed read of the log damage, and promised a repair. It now stops with the error, as a start does.

**Tests.** `UnreadableDirectoryTest` and `DamageTest.inspectorPromisesNoRepairOfWhatStopsAStart`. Both failed before.

**Cost.** `inspect` gives no report while the end of the log cannot be read.
