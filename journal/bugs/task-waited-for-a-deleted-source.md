# A move task waited for the dead shard of a deleted source

**Fixed.** 0.3.0 had it.

**Found by** an independent test of fixes to moves. A source was deleted, its shard failed later, and then a task with no destination started. It was still `RUNNING` after 20 s. With that shard up it ends as `FAILED`.

**Cause.** A task learned that a target was gone only from its shard's refusal.

**Fix.** Before it passes over a letter for a silent shard, it asks its node's copy of the catalog. If the queue is deleted and has no successor, the task fails as it would have, and the letter stays. The same holds for a named destination.

**Not taken.** Stopping at such a letter even if its shard is up. The other letters of its batch move today, and would not.

**Unchanged.** A task that has a move under way [waits for its outcome](dead-source-holds-up-a-task.md).

**Test.** `DeadLetterLinkTest.moveTaskEndsThoughADeletedSourcesShardIsDown` failed before, for standard and FIFO queues.

## While a FIFO letter was in flight

An independent test of this fix held one letter of another group from before the task. The task was again `RUNNING` after 20 s, with or without a destination, and a live source got none of its letters.

**Cause.** The task still counted that shard among those to go around. A FIFO queue [goes around a shard](dead-source-holds-up-a-task.md#fifo-queues) only while nothing is held or delayed, so it picked nothing, and never came to the check above.

**Fix.** A shard that is silent only to a deleted target is not waited for (`Redriver.awaitedShards`). The task picks by groups as usual, moves the batch's other letters, and fails once a batch has none. If a live target on that shard turns up, it is asked and waited for.

**Not taken.** Failing as soon as the check times out. It is shorter, but the live source's letters would stay.

**Test.** The same one, with a held letter. It failed before for a FIFO queue.
