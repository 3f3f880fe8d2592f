# A failed listing made a transfer forget its dead letters

**Fixed.**

**Found by** an independent test of transfers. The source went down as an export listed the dead-letter queue at its end. The rerun exited with 0, and no run named the new dead letter.

**Cause.** `Drain.account` marked the comparison as done before it made it, so the progress was discarded.

**Fix.** It is marked once there is an answer to tell.

**The same mistake elsewhere,** found by reading. The source was counted once to decide on the comparison, and again for the exit status. If it emptied between the two, the run exited with 0 and compared nothing. One count now serves both. No test shows that race.

**Test.** `InterruptedTransferTest.aDeadLetterThatOneRunCouldNotListIsNamedByTheNext`.
