# A FIFO source that was created again amid a move task got its letters out of order

**Fixed.** No release had it.

**Found by** an independent test of shards that are down. A source was deleted, its shard died, and it was created again while a task ran. One group arrived as 7, 8, 9, 0 to 6.

**Cause.** The task [passes over](dead-source-holds-up-a-task.md#fifo-queues) letters for a silent shard, and looked back only once that shard answered. It assumed that a source's letters always have the same target.

**Fix.** It notes the target of each source that it passes over, and starts over if one has changed. That is checked as a batch is addressed, since a name can change while bodies are read.
The test showed a second way: a batch that is already on its way to the old shard comes back later. So the task stops at a letter of a replaced source while any move waits for that source's old shard.

**Cost.** One look-up per batch for each source that was passed over. In the second case, the other sources' later letters wait for that shard too.

**Test.** `MoveTargetsTest.fifoSourceThatIsCreatedAgainAmidATaskGetsWhatWasPassedOverFirst`, which failed before in both ways.

**What went wrong next.** That fix asked whether any move waits for the former queue's *shard*, and not for that queue. An independent test showed a task that so held up two sound sources, though no move had gone to the former queue.

**Second fix.** The task asks whether a waiting move goes to a queue that the source has replaced. If so it passes over that source's letters alone, and starts over once that target has answered, since its batch may be back.
A move to any deleted queue that is older than the source's new one counts as such, because a move's record has no name. That errs toward order.

**Tests.** `MoveTargetsTest.fifoSourceThatOnceLivedOnASilentShardDoesNotWaitForIt` and `movesToAFifoSourcesFormerQueueHoldUpNoOtherSource`, which both failed before.
