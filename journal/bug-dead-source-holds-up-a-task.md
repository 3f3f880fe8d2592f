# A source whose shard is down holds up a move task that returns messages to several

**Open.** Nothing is lost, and the task goes on when the shard is back.

**Found by** the developer of [an earlier fix](bug-task-waited-for-a-dead-letter.md), and shown since by a test.

**Cause.** A task begins no batch until its last one has arrived.

**Why it stays.** A move that has begun cannot be taken back until its target answers. If the task went on, every message of that source would be begun: hidden in the dead-letter queue, held in memory outside the tenant's budget, and past cancelling.
A cap on those only puts off the same wait. To pass them over needs a cursor of its own in the task, since a source is known only once a body is read. Neither was built.

**Test.** `MoveTargetsTest.redriveGoesOnToOneSourceWhileAnothersShardIsDown` is expected to fail.
