# A move task counted messages that a purge had taken

**Fixed.** No message was lost.

**Found by** an independent tester of the queue engine, on 3 of 3 queues. The dead-letter queue was purged while 20 moves waited for a dead shard. The task ended with 150 moved, and 130 had arrived. That was on real processes, with a control that passed.

**Cause.** The mover took out of the count only records that were leased again, not those that a purge finished.

**Fix.** Every move that ends without arriving leaves the count. Moves that are under way are not in it either.

**Test.** `MoveTargetsTest.redriveCountsNoMessageThatWasPurgedWhileItWaitedForASilentShard` failed before.

**Cost.** A move that a purge gives up may have arrived with its answer lost, and is then not counted.
