# A move task ended short while a worker held its messages for a moment

**Fixed,** for holds of up to 5 s.

**Found by** rerunning the case of [another bug](task-took-what-was-in-flight.md) on busy cores. A worker received every message and released them all at once. The task said `COMPLETED` with 8 of 100 moved, and so did the case's control.

**Cause.** A standard queue's task ended at the first step that found none of its messages visible.

**Fix.** A task that has moved fewer than it counted goes on looking for 5 s, if a worker holds any message that is old enough to be its own.

**Not taken.** Waiting for as long as one is held. Workers can pass a message among themselves for ever, and [no poll may keep a task running](polls-kept-a-task-running.md).

**Cost.** Such a task ends up to 5 s later. What is held for longer stays, and the task's two counts show that, unless a FIFO task has taken others along.

**Test.** `RedriveScopeTest.aTaskOutwaitsAWorkerThatHoldsItsMessagesForAMomentButNotOneThatKeepsThem`, which failed before.

## FIFO queues

An independent test of move tasks found two ways in which a FIFO task did not wait.

- The 5 s also ran while it waited for a group or a shard. Those waits now start them afresh. A message that a receive has only reserved does not, or polls could keep the task running.
- Messages that it took along filled its count, so it did not seem short. It now also asks whether a message in flight is its own. It reads at most 8,192 records for that, and waits if there are more.

The two tests `RedriveScopeTest.aFifoTaskOutwaitsAWorker...` failed before.
