# A suspended node woke to a restarted peer, and ran its old calls

**Fixed.**

**Found by** an independent tester of overlapping faults. A node slept for 330 s with a send and a purge in its sockets. The other two were killed, and it woke as one of them started. It stored the send again, and purged five acknowledged messages.

**Cause.** `ClusterClock` took a peer whose count had only just begun as proof that no shard had run during a sleep. But that peer's earlier process had run it.

**Fix.** Two counts that meet, and disagree on the time of day by over a second, always make a gap.

The same tester found a second cause. A sleeper closed its client connections only when its clock leapt, and restarted peers give a gap and no leap. So a purge that the client's kernel repeated
ran 50 s after it was sent. Such a gap now closes the connections too. The gap after 10 s of silence still does not: it hides a sleep only if the peers had slept first.

**Tests.** `ClusterClockTest.aNodeThatHasOnlyJustRestartedCannotVouchForASleeper`, and `ConnectionTest.requestThatAKernelRepeatsAfterASleepAmongRestartedPeersIsNeverRun`.

**A test was changed.** `aRestartCostsTheOthersNothing` demanded no gap when the restarted node's clock was 600 s fast. To the others, that is frame for frame the same as having slept 600 s, so the demand was the bug. It now covers clocks that are 0.9 s off either way.
`SuspensionTest.nothingThatMayBeFromBeforeAGapIsBegun` reads a 503 on an open connection, so it now makes its gap by a silence.

**Cost.** When a node starts with a clock that is over a second off, all nodes close their client connections, and fail calls for about 2 s.
