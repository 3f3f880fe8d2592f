# After a jump of one node's clock, a retried deletion took the next queue

**Fixed.**

**Found by** the simulator: seed 2332 on `342fae93`.

**How it showed.** The retry of a `DeleteQueue` under a unique ID, 5 s after the first attempt, deleted the queue that had been created since.

**Cause.** Whoever writes a row of notes drops those that are 30 minutes old by its own wall clock. Two nodes' clocks were two days apart. A real node with such a clock refuses most signatures, but it can still write for a client with the same error, or when it deletes a removed tenant's queues.

**Fix.** A row keeps its calls' notes while its last write may be of the last five minutes, by the monotonic clock. A row that is written more often moves them to a page when it is full, as before.

**Test.** `RetriedChangeTest.aClockThatHasJumpedMakesNoRetriedDeleteANewOne`.
