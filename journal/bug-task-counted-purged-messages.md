# A move task counted messages that a purge had taken

**Open.** It was found too late for a fix to be tested, and none was tried. No message is lost.

**Found by** an independent tester of the queue engine, on 3 of 3 queues. The dead-letter queue was purged while 20 moves waited for a dead shard. The task ended with 150 moved, and 130 had arrived. That was on real processes, with a control that passed.

**Cause,** by reading. `Mover.replace` takes out of the count only records that are leased again, not those that a purge finishes.

**What a fix needs.** Take those out too.

**Test.** `MoveTargetsTest.redriveCountsNoMessageThatWasPurgedWhileItWaitedForASilentShard` is expected to fail.
