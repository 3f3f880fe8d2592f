# A retried start of a move task began a second task

**Fixed in part:** after ten other tasks on a narrow queue. Nothing is lost or doubled, but newer messages move.

**Found by** an independent tester. Between two attempts, 2 to 5 s apart, either ten other tasks ran or the dead-letter queue was deleted and created again. The second got 200, and moved 10 of 10 newer messages.

**Cause.** The only record of a start is its task. A queue kept ten, whatever their age, and they go with the queue.

**Fix.** A narrow queue keeps each task for 315 s, up to 256 of them.

**Not built,** for want of time to test it.
- A wide queue's other parts must keep a task for longer than its first part does, or a retry would run it there again. They go by the count of ten and by their own clocks, so that rule would have to change too.
- A deleted queue would have to keep its tasks, and answer a new call for them. [The earlier fix](bug-late-task-reached-next-queue.md) stops only a first attempt that its retry has overtaken.

**Tests.** `RedriveScopeTest.aRetriedStartTakesNoNewerMessageAfterManyOtherTasks` and `aFloodOfTasksIsNotRefusedAndIsForgottenOnceNoRetryCanCome` failed before.
`WideQueueTest.retriedStartTakesNoNewerMessageAfterTenOtherTasks` is expected to fail. The queue that is created again has no test.

**Cost.** After a burst of tasks a narrow queue's profile holds up to 256, as a wide one's parts could already, until a later task begins.
