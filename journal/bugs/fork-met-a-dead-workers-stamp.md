# A forked worker's heartbeat was refused for a dead worker's call

**Fixed.**

**Found by** an independent tester of our fixes. A worker extended its jobs twice and died. Its fork got them, drew the same invocation IDs, and had all ten entries of its first extension refused. A third worker got the jobs.

**Cause.** A message keeps its stamps from one lease to the next, and a stamp named only the call.

**Fix.** The shard mixes the receipt's claim into the stamp, since all attempts at a call name one receipt. That also replaces the rule for [a batch that met its own stamp](batch-meets-own-stamp.md).

**Test.** `LateChangeTest.forkThatDrawsADeadWorkersIdsExtendsItsOwnLease` failed before.

**Cost.** None.
