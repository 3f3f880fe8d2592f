# A refused or repeated start of a move task moved messages

**Fixed.** A task has since got [one record](../one-record-for-a-move-task.md), and the tests below have gone into `WideTaskTest`, `LegacyTaskTest` and `MoveTasksTest`.

**Found by** an independent tester who checked a record of requests, and a tester of repeated calls. A retry got a final 400, and its first attempt then moved the messages. A retry after a widening moved newer ones.

**Cause.** "Another task is active" was marked as holding for every attempt, though nothing records it. A repeat started the task on every part that lacked it, new parts too, and even after a cancellation. Under a doubtful ID each attempt was a new task.

**Fix.** A marked retry gets 503 for that refusal. A task notes its queue's width, and a repeat keeps to those parts, and starts none if the task was cancelled. A task also notes a hash of a doubtful ID, and no other starts under it for 315 s: that attempt gets 503.

**Test.** In the cluster's `WideQueueTest`, `retriedStartKeepsToThePartsThatItsTaskBeganWith` and `retriedStartBeginsNoPartOfATaskThatWasCancelled` failed before. `lateAttemptUnderADoubtfulIdStartsNoSecondTask` and `MoveTasksTest` fail with their checks taken out. The testers' cases pass.

**Cost.** Forked workers that share an ID cannot start two tasks on one queue within 315 s. The 315 s go by the nodes' wall clocks. A task's record grows.

**What is left.** Attempts with no ID are separate calls. Two starts that raced on a wide queue were [another bug](racing-move-tasks.md).
