# After a loss, a wide move task started again on the salvaged part

**Fixed.** The copying has since [gone](../recovering-in-place.md), and `WideTaskAfterLossTest` was written anew.

**Found by** an independent tester of recovery, in 2 of 2 runs. A slow task ran on a queue of width 2, whose second part's shard was lost and salvaged. Then 100 messages came, and the first part's leader was restarted.
The task's total rose from 207 to 439, and it moved 45 messages that had come after its start. With no restart it moved none of them.

**Cause.** Only the lost part ended its share, and the salvage [forgot the task](salvaged-wide-task-completed.md) there. Each new leader of the first part tells the others again, so the salvaged part began it anew.
If the first part was the lost one, the others went on unlisted, and the next task stayed `RUNNING` until they had finished.

**Fix.** A task records its queue's version. Each part cancels its share once its copy of the catalog shows a later loss on the shard of any of the task's parts.

**Not taken.** Ending it only while a part is seen to be closed: that can be over between two of the task's steps. Carrying the tasks to the fresh subject: the survivor may have missed the start.

**Tests.** In `WideTaskAfterLossTest`, three failed before: a change of leader, the unlisted share, and the next task. `taskEndsThoughItsShardCommittedNothingWhileTheOtherPartWasClosed` fails without the version.

**Cost.** Eight bytes for each task, in format 5. The sound parts' messages stay until a new task is started. A task that an earlier format stored ends only if it sees the part closed.
