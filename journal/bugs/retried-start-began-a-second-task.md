# A retried start of a move task began a second task

**Fixed.** Nothing was lost or doubled, but newer messages moved.

**Found by** an independent tester. Between two attempts, 2 to 5 s apart, either ten other tasks ran or the dead-letter queue was deleted and created again. The second got 200, and moved 10 of 10 newer messages.

**Cause.** The only record of a start is its task. A queue kept ten, whatever their age, and they go with the queue.

**A first fix** kept a narrow queue's tasks for 315 s, up to 256. It could not cover a wide queue, whose other parts forgot by their own counts and clocks, or a queue that was created again.

**Fix.** A task has [one record](../one-record-for-a-move-task.md). The write that starts it records its request for 35 minutes of log time, apart from the ten tasks that are listed. A full table refuses new starts.
The start also leaves a record under its queue's name, as a purge does, which outlives the queue.

**Tests.** `WideTaskTest.retriedStartTakesNoNewerMessageAfterTenOtherTasks` and `SdkRetryTest.aRetriedStartBeginsNoTaskOnAQueueThatWasCreatedMeanwhile` failed before.
`RedriveScopeTest.aFloodOfTasksIsRefusedAndNoneIsForgottenWhileARetryCanCome` holds the bound.

**Cost.** One more write for a start with an ID. A queue takes 2,048 starts in 35 minutes. For as long after a name's deletion, a start needs the deleted queue's shard, and one whose first attempt was cut off halfway can get 503 for every retry.
