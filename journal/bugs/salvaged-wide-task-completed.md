# After a loss, a wide move task was listed as COMPLETED with messages left

**Fixed.** The copying has since [gone](../recovering-in-place.md), and `WideTaskAfterLossTest` was written anew.

**Found by** an independent tester of recovery, once: 95 of 95 moved, with 94 left. A simulated cluster shows it every time.

**Cause.** A salvaged part forgets its tasks, as the manual says. A listing added up only the parts that still had the task, and so gave their status for the whole.

**Fix.** A task that has ended, and that one of its parts no longer has, is not listed. That is what a narrow queue does after a loss.

**Weighed.** Listing it as `CANCELLED` would be false for a task that had completed before the loss, and the other parts cannot tell which it was.

**Test.** `WideTaskAfterLossTest.wideTaskWhosePartWasLostIsNotListedAsCompleted` failed before.

**What that left.** If the first part was lost, the others finished their shares unlisted. [They now stop](salvaged-part-restarted-its-task.md).

**Not a bug.** The same tester saw a purge that got 503 stay half done. A 503 promises nothing, and [parts are purged one by one](../../docs/apps/wide-queues.md).

**Cost.** None.
