# A node exited with "log time would fall"

**Fixed.**

**Found by** an independent tester of consensus, by reading, and then on real processes whose socket reads were followed by short sleeps. Under plain sends a node died with a broken invariant, once two within 60 ms.

**Cause.** A thread reads its clock once a step. A loop that moved to another thread could be given the rest of a frame in the middle of that thread's step,
and so saw a reading older than the one with which it had just stamped an entry.

**Fix.** `MovableLoop` notes the time of its move, and gives no earlier one. The wall clock is cached in the same way, but nothing takes that to be monotonic. The cluster clock and the timers do not use the cache.
Clamping in `LogClock` alone would have left the failure detector with the same fault.

**Test.** `LoopGroupTest.aLoopsClockDoesNotFallWhenItMovesToAThreadInTheMiddleOfAStep` holds a step open while the loop moves. It failed before.

**Cost.** One comparison for each reading.
