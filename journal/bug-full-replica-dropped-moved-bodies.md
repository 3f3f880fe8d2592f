# A full replica dropped the bodies of moved messages, which `accept-loss` then needed

**Open,** and it has no test yet.

**Found by** an independent tester of [a fix](bug-moved-and-lost.md). With the two other disks lost 50 s after the moves, all 100 moved messages were in neither queue. After 0.5 s none was lost. That was on real processes, with a control that passed.

**Cause,** by reading. About every 20 s a snapshot tells an exhausted replica which bodies it may drop. It drops the source's, though it cannot take the arrival.

**What a fix needs.** Keep a body whose record says that it moved away, until the replica has the arrival.
