# The retry of a cancellation that took effect got 404

**Fixed,** unless the very part that was being cancelled then fails. Nothing was lost.

**Found by** an independent tester. One part of a wide queue's move task failed, the other was cancelled, and the marked retry of that call got a final `ResourceNotFoundException`, 3 of 3 times.

**Cause.** A cancellation went by the status of the whole task, in which a failed part outranks a cancelled one.

**Fix.** It succeeds if any part has the task as cancelled. The task is still listed as `FAILED`.

**Tests.** `WideQueueTest.retriedCancellationSucceedsThoughAnotherPartHadFailed` failed before. `cancellationFindsNoTaskThatHadFailedByItself` holds the other side.

**What remains,** by reading. A part that fails while it is being cancelled keeps no trace of the cancellation, and nor does a task that has been forgotten.

**Cost.** None.
