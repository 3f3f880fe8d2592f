# A purge did not end a move task that waited for a dead shard

**Fixed.** No release had it.

**Found by** an independent test of shards that are down. A task with a `DestinationArn`, or on a FIFO queue, stayed `RUNNING` on its purged queue.

**Cause.** Since a task [asks its destinations first](dead-source-holds-up-a-task.md), it remembers a silent shard with no move under way. Two places waited for such a shard without asking whether any message was left.

**Fix.** Both wait only while a message that is old enough to be the task's is visible.

**Cost.** None known.

**Test.** `MoveTargetsTest.purgeEndsATaskThatWaitsForASilentShard`, which failed before.
