# A move task waited for the dead shard of a deleted source

**Fixed.** 0.3.0 had it.

**Found by** an independent test of fixes to moves. A source was deleted, its shard failed later, and then a task with no destination started. It was still `RUNNING` after 20 s. With that shard up it ends as `FAILED`.

**Cause.** A task learned that a target was gone only from its shard's refusal.

**Fix.** Before it passes over a letter for a silent shard, it asks its node's copy of the catalog. If the queue is deleted and has no successor, the task fails as it would have, and the letter stays. The same holds for a named destination.

**Not taken.** Stopping at such a letter even if its shard is up. The other letters of its batch move today, and would not.

**Unchanged.** A task that has a move under way [waits for its outcome](dead-source-holds-up-a-task.md).

**Test.** `DeadLetterLinkTest.moveTaskEndsThoughADeletedSourcesShardIsDown` failed before, for standard and FIFO queues.
