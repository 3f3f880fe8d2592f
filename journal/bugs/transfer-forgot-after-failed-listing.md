# A failed listing made a transfer forget its dead letters

**Fixed.**

**Found by** an independent test of transfers. The source went down as an export listed the dead-letter queue at its end. The rerun exited with 0, and no run named the new dead letter.

**Cause.** `Drain.account` marked the comparison as done before it made it, so the progress was discarded.

**Fix.** It is marked once there is an answer to tell.

**The same mistake elsewhere,** found by reading. The source was counted once to decide on the comparison, and again for the exit status. If it emptied between the two, the run exited with 0 and compared nothing. One count now serves both. No test shows that race.

**Test.** `InterruptedTransferTest.aDeadLetterThatOneRunCouldNotListIsNamedByTheNext`.

## What an independent test of the fix found

**A regression.** With a key that may count the dead-letter queue but not list it, every rerun failed once that queue had gained a message. It had been empty at the start, and so was taken for listable. An empty one is now listed too, and a refusal leaves the comparison to the counts.
The test above had forbidden the listing from the start, which is this case. It now forbids it amid the run, and demands the same.

**An older one, which 0.3.0 did not have.** With such a key, a killed transfer never resumed if the dead-letter queue held anything: `fetchBack` forgave a refused count, but no refused read. It now forgives both, and the closing comparison tells of what stays there.

**Tests.** In `InterruptedTransferTest`, `aDeadLetterQueueThatThisKeyMayNotListIsCountedInstead` and `aRerunGoesOnThoughItMayNotReadTheDeadLetterQueue`.

**Cost.** If the right to list is taken away amid a transfer, reruns fail at their end until it is back, or the progress is deleted.
