# A move that came back voided its message's receipt

**Fixed,** once the upgrade is finalized.

**Found by** an independent check of a record of clients' calls.

**How it showed.** A dead-letter queue had been deleted. A worker outlasted its timeout, and another receive began the message's move, which came back. The worker's delete was refused, though nobody else had had the message, and the job ran again.

**Cause.** A moving record had no place for a claim, so the move's end made a new one.

**Fix.** From version 8 the record keeps the claim that it interrupts, and gets it back. A redrive by ID does not: it is acknowledged as it begins.

**Cost.** About 15 bytes in a moving record. The receipt is still refused while the move is under way. To make it wait would tie a sound queue's deletes to its target's shard.

**Test.** `MoveTargetsTest.receiptOutlastsAMoveThatComesBack`, which failed before.
