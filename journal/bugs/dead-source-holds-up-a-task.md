# A source whose shard is down held up a move task that returns messages to several

**Fixed.** Sound sources get their messages, and the task can be cancelled. Its end is **impossible** while a shard that failed amid a batch is down.

**Found by** the developer of [an earlier fix](task-waited-for-a-dead-letter.md), and shown since by a test.

**Cause.** A task began no batch until its last one had arrived.

**Fix.** If all its moves wait for silent shards, the task reads on with a cursor of its own (`Detour`). It passes over the messages for those shards, and returns to them once one answers.

**Not taken.** Beginning those moves too. They would be hidden, held in memory outside the tenant's budget, and past cancelling.

**Test.** `MoveTargetsTest.redriveGoesOnToOneSourceWhileAnothersShardIsDown` and two more beside it failed before.

**Cost.** A source is known only from the body, so the messages that are passed over are read more than once. The task pauses about 3 s before it takes a shard for silent.

**Its end.** A task still began one batch for a shard that was down already. That batch kept it from ending as `CANCELLED`, and so kept any new task from starting, and its queue from being counted.
Now it asks each batch's destinations first (`Destinations`), and goes around those that do not answer in 500 ms. That costs a round trip for each batch. `MoveTargetsTest.cancellationWaitsOnlyForAShardThatMayHaveTakenABatch` failed before.

**What cannot be had.** If the shard fails after that answer, the batch may have arrived or not, and [the source cannot tell](deleted-letter-shown-by-source.md#why-some-count-must-wait). A task at full speed is mostly amid a batch.
Taking the batch back could double it. Ending without it would report a count that may be wrong, and let a message move after `CANCELLED`. So the cancellation is answered and stops all other moves, and the task stays `CANCELLING`.

## FIFO queues

They are searched by their groups' oldest messages, and passing one over would take memory for each group. So while a task avoids a shard, it walks the queue in the order of its numbers. Each source still gets its messages in order.
The walk rests while a worker holds any message of the queue, or one is delayed, since that one could be left behind. `fifoRedriveGoesOnToOneSourceWhileAnothersShardIsDown` failed before.

## Messages behind the mark

An independent tester of the queue engine let a worker hold messages for 1 s as the task went by. 30 of 130, all for a sound source, then waited for the dead shard, on 3 of 3 queues.
The walk never looked behind its mark. It now starts over after about 10 s without work, which reads the passed bodies again. `messagesThatWereInFlightAsATaskWentByMoveWhileAnotherSourcesShardIsDown` failed before.
