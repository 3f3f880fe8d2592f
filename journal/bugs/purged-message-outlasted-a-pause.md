# A purged message was delivered after its target had been paused

**Fixed.**

**Found by** an independent test of moves, on five real nodes.

**How it showed.** Two replicas of a dead-letter queue's shard were paused for 5 s as a move set out. Its source was purged. The dead-letter queue then listed as empty, and later delivered the message.

**Cause.** The source gave the move up after 4.5 s of real time. The attempt was good for 3 s of its target's log time, which stands still in a pause. We had covered outages by refusing an attempt from another term, but with no majority nobody was elected.

**Fix.** [The target has each batch confirmed by its source](../confirming-moves.md), and its readers wait for a batch that it has asked about. Until the upgrade is finalized, a purge gives up no move that may have been sent.

**Test.** `PurgeAndMovesTest.moveThatOutlastsAPauseOfItsTargetDoesNotArriveOnceThatHasDeniedIt` failed before, with each of three seeds. Its first version passed without the fix: the paused pair must include the leader.
`DoorstepTest` holds up each step in turn, with no deadlines at all.
