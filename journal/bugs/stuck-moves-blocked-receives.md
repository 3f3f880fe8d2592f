# A stuck dead letter blocked its queue for a tenant past its memory share

**Fixed.**

**Found by** an independent tester of dead letters and redrives, by reading. Simulated shards then showed it.

**How it showed.** With the dead-letter queue's shard down, every receive got `OverLimit`, though no worker held a message. The queue could not be emptied.

**Cause.** Past its share a tenant may have one message in flight in a queue. A message on the move counted as that one, and has no receipt with which to end it.

**Fix.** Moves no longer count. That alone would let each receive begin another move, without a bound on memory. So past its share a tenant adds no move to those under way:
an exhausted message stays visible, and picks pass over it and its FIFO group until those moves end or the tenant has room.

**Test.** `QueueMemoryTest.tenantPastItsShareEmptiesAQueueWhoseDeadLettersCannotLeave` failed before, for standard and FIFO queues. It has not been run on real nodes.

**Cost.** Up to 2 bytes for each message that is passed over, charged to the tenant. A receive that finds only such messages gets `OverLimit`.
