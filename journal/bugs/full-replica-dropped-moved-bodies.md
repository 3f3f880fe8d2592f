# A full replica dropped the bodies of moved messages, which `accept-loss` then needed

**Fixed.**

**Found by** an independent tester of [a fix](moved-and-lost.md). With the two other disks lost 50 s after the moves, all 100 moved messages were in neither queue. After 0.5 s none was lost. That was on real processes, with a control that passed.

**Cause.** About every 20 s a snapshot tells an exhausted replica which bodies it may drop. It dropped the source's, though it could not take the arrival.

**Fix.** The pruning was right, and the release came too early. A moved body is now [released only once every replica has its arrival](../moves-across-losses.md), or its target has released that.
A lead of the same kind, on originals that were pruned before a salvage's copies had come, went with the copying.

**Test.** `UndoneMovesTest.fullReplicaKeepsTheBodiesWhoseArrivalsItHasNoRoomFor`.

**Cost.** A full replica needs room for both copies before it catches up, unless the target's is deleted first.
