# A move that came back voided its message's receipt

**Fixed,** once the upgrade is finalized.

**Found by** an independent check of a record of clients' calls.

**How it showed.** A dead-letter queue had been deleted. A worker outlasted its timeout, and another receive began the message's move, which came back. The worker's delete was refused, though nobody else had had the message, and the job ran again.

**Cause.** A moving record had no place for a claim, so the move's end made a new one.

**Fix.** From version 8 the record keeps the claim that it interrupts, and gets it back. A redrive by ID does not: it is acknowledged as it begins.

**The first fix was incomplete.** The receipt was still refused while the move was under way, so as not to tie a sound queue's deletes to its target's shard. An independent check then saw 4, 5 and 1 receipts of 16 refused, and accepted later.
Now a delete or change with the kept claim is repeated until the move has ended. Only in a FIFO queue, where the receipt has lapsed either way, and after a purge, is it refused at once.
An immediate 503 for that entry was the other way. But nearly every move ends within milliseconds, and no SDK retries a batch's entries.

**Cost.** About 15 bytes in a moving record. While the target's shard is down, a call with such a receipt gets 503 after 10 s. The other receipts of its batch take effect at once, but share that answer.

**Test.** `MoveTargetsTest.receiptOutlastsAMoveThatComesBack` and `aReceiptIsJudgedOnlyOnceItsMessagesMoveHasEnded`, which both failed before.
