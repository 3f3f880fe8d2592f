# Ctrl-C during a stall made an export double messages

**Fixed.**

**Found by** an independent test of import and export. The target paused for 35 s, and the operator pressed Ctrl-C. A rerun 5.5 minutes later stored the batches that had been under way again.

**Cause.** Leases of 30 s were never extended, so the deletes were refused. That was passed over, since the message "comes again", but a stopping run receives no more, and nothing remembered the copy.

**Fix.** Leases are renewed every 5 s while a batch is held. A stored message [stays noted](../notes-before-sends.md) until it is deleted, so a later run only deletes it.

**Test.** `InterruptedTransferTest.anExportKeepsItsLeasesThroughAStallAndCtrlC` and `aSendThatAQueueWithNoDedupIdsDidNotConfirmIsNamedAndNotRepeated`, which fail on 0.3.0.

**Cost.** A file in the user's state folder while a transfer is unfinished. One transfer cannot run twice at once on a machine. An export to another service's standard queue stops at its first unconfirmed send.
