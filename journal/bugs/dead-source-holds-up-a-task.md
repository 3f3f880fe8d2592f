# A source whose shard is down held up a move task that returns messages to several

**Fixed for standard queues.** A FIFO queue's task still waits, and so does any task's end. Nothing is lost.

**Found by** the developer of [an earlier fix](task-waited-for-a-dead-letter.md), and shown since by a test.

**Cause.** A task began no batch until its last one had arrived.

**Fix.** If all its moves wait for silent shards, the task reads on with a cursor of its own (`Detour`). It passes over the messages for those shards, and returns to them once one answers.

**Not taken.** Beginning those moves too. They would be hidden, held in memory outside the tenant's budget, and past cancelling.

**Test.** `MoveTargetsTest.redriveGoesOnToOneSourceWhileAnothersShardIsDown` and two more beside it failed before.

**Cost.** A source is known only from the body, so the messages that are passed over are read more than once. The task pauses about 3 s before it takes a shard for silent.

**What remains.** A move that has begun cannot be taken back until its target answers, so the end of a task, or its cancellation, waits for that one batch.
A FIFO queue is searched by its groups' oldest messages, and passing one over would take memory for each group. We did not build that. `fifoRedriveGoesOnToOneSourceWhileAnothersShardIsDown` is expected to fail.

**A further case is open.** An independent tester of the queue engine let a worker hold messages for 1 s as the task went by. 30 of 130, all for a sound source, then waited for the dead shard, on 3 of 3 queues.
`Detour.pick` never looks behind its mark while it awaits a shard. No fix was tried. `MoveTargetsTest.messagesThatWereInFlightAsATaskWentByMoveWhileAnotherSourcesShardIsDown` is expected to fail.
