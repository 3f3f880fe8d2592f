# The retry of a cancellation that took effect got 404

**Fixed.** Nothing was lost.

**Found by** an independent tester. One part of a wide queue's move task failed, the other was cancelled, and the marked retry of that call got a final `ResourceNotFoundException`, 3 of 3 times.

**Cause.** A cancellation went by the status of the whole task, in which a failed part outranks a cancelled one.

**A first fix** let it succeed if any part had the task as cancelled. But a part that failed while it was being cancelled kept no trace of that, and nor did a forgotten task.

**Fix.** A task has [one record](../one-record-for-a-move-task.md), and one that is being cancelled always ends as cancelled. A retry's 404 is final only for a task that has completed, and else becomes 503.

**Tests.** `TaskStepsTest.aPartThatFailsDuringACancellationLeavesTheTaskCancelled`, `aPartThatHadFailedDoesNotHideTheCancellationOfTheOthers` and `MoveTasksTest.theRetryOfACancellationIsRefusedForGoodOnlyIfItsTaskHasCompleted`.

**Cost.** The retry of a cancellation that met a failed task gets 503, where its first attempt would get 404.
