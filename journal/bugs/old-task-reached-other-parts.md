# Late calls for an ended wide move task spoiled a newer one's count, or ran it again

**Fixed.** A task has since got [one record](../one-record-for-a-move-task.md), and the tests below have gone into `WideTaskTest`, `LegacyTaskTest` and `MoveTasksTest`.

**Found by** an independent tester of moves: once in 1,873 rounds of racing starts and cancellations, the tasks listed 84 messages as moved where 85 were. The tester guessed this cause, and a simulated cluster shows it every time. We did not repeat the race itself.

**Cause.** Each part keeps its last ten tasks, and a listing adds them up. A cancellation was recorded on every part that lacked the task, also on one that was added later. Cancelling old tasks again so pushed a newer task, and its count, out of that part's list.

A search for the same mistake found a worse one. A retried start of the oldest listed task went to every part too. If a new task had pushed it out there meanwhile, it ran again, unlisted, and moved newer messages.

**Fix.** A start or a cancellation is recorded only on the parts that the task began with. It goes to none once the first part has completed or cancelled the task, since that waits until all have it.

**Tests.** In `WideQueueTest`, `repeatedCancellationsOfOldTasksPushNoTaskOutOfANewPart` (31 listed for 34) and `retriedStartOfAnEndedTaskBeginsNoPartThatHasForgottenItMeanwhile` failed before.

**What that missed.** A part also forgot a task if ten more began within the 15 s for which a call for it can be held up. And a retried start of a failed task goes to all its parts, so one more task was enough.
Now a later part keeps a task until the tenth newer one is 30 s old. By then the first part has long forgotten it, and nobody is on the way with it. Those 30 s go by the nodes' wall clocks, as a task's other times do.
`startThatIsHeldUpWhileTenMoreTasksBeginDoesNotRunAgain` and `retriedStartOfAnOldFailedTaskDoesNotRunAgainThoughANewOnePushesItOut` failed before.

**Cost.** A later part keeps at least 11 tasks, and up to 256 after a burst. Past that many in 30 s, the next waits to begin there.
