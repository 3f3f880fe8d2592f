# A held start of a move task began a second task on the name's next queue

**Fixed,** within [the limits of a late receive](late-receive-beside-a-deletion.md). Nothing was lost. A task has since got [one record](../one-record-for-a-move-task.md), and the tests below have gone into `WideTaskTest`, `LegacyTaskTest` and `MoveTasksTest`.

**Found by** an independent tester of our fixes. A proxy held the first attempt for 7 s, while the retry succeeded and the dead-letter queue was deleted and created again. It then moved 20 of 20 new messages.

**Cause.** A task's ID covers its queue's first subject, and its record goes with the queue. Unlike a purge or a receive, a start asked no former queue.

**Fix.** A retry under a unique ID leaves its number with the shard, as a receive's does. Every start under such an ID asks the name's deleted queues, and gets 503 if it was overtaken.

**Test.** `MoveTasksTest.aFirstAttemptWhoseRetryWentToADeletedQueueStartsNothingOnTheNext` fails without it.

**Cost.** One more call for a retried start, and for any start in the 315 s after a deletion of its queue's name.

**A mistake in that fix.** It kept the loop's shared view of the invocation while it asked the deleted queues, and then read another request's attempt number. So the retry was not noted on its own queue.
An independent tester saw 6 of 8 held attempts start a task. It now reads the view afresh, as the other actions do. `aRetryIsNotedThoughAnotherRequestComesWhileItWaits` failed before.
