# A suspended node woke to a restarted peer, and ran its old calls

**Fixed.**

**Found by** an independent tester of overlapping faults. A node slept for 330 s with a send and a purge in its sockets. The other two were killed, and it woke as one of them started. It stored the send again, and purged five acknowledged messages.

**Cause.** `ClusterClock` took a peer whose count had only just begun as proof that no shard had run during a sleep. But that peer's earlier process had run it.

**Fix.** Two counts that meet, and disagree on the time of day by over a second, always make a gap.

**Test.** `ClusterClockTest.aNodeThatHasOnlyJustRestartedCannotVouchForASleeper`.

**A test was changed.** `aRestartCostsTheOthersNothing` demanded no gap when the restarted node's clock was 600 s fast. To the others, that is frame for frame the same as having slept 600 s, so the demand was the bug. It now covers clocks that are 0.9 s off either way.

**Cost.** When a node starts with a clock that is over a second off, the calls under way on all nodes can get 503, for about 2 s.
