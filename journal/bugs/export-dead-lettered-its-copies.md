# An export left messages in both its target and the dead-letter queue

**Fixed.**

**Found by** an independent test of import and export. The source had a `maxReceiveCount` of 1, and the target paused for 35 s. The command exited with 0.

**Cause.** The lease lapsed, another worker of the same export made the receive that dead-letters, and the refused delete was passed over.

**Fix.** Leases are renewed, and at the end each noted message must be accounted for. A kill had the same effect, and also let later messages of a group overtake. So after a kill, or a receive that is unanswered for 15 s, no receive is made until the exhausted messages have been [moved by their IDs](../notes-before-sends.md).

**Test.** `InterruptedTransferTest`: `anExportKeepsItsLeasesThroughAStallAndCtrlC`, `whatAKilledExportLeftToTheDeadLetterQueueIsMovedOnceAndInOrder` and `aLastReceiveWhoseAnswerAKilledExportNeverGotCostsNoMessage`. All fail on 0.3.0.

**Cost.** If the source has a dead-letter queue, a rerun first waits up to 35 s for old leases, and lists the source once.
