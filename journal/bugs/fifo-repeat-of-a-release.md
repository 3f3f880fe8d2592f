# On a FIFO queue, an unmarked repeat of a release got a final 400

**Fixed.** No message was lost.

**Found by** an independent tester who checked recorded runs, in 6 of 6 tries. A change to 0 s succeeded, and its repeat under the same ID and attempt got "The receipt handle has expired". A marked one gets 503. That was on real processes, with a control that passed.

**Cause,** by reading. `ReceiptUse.judge` looked for the call's stamp only for a stale receipt. A FIFO lease that the first attempt ended counts as lapsed.

**Fix.** Every refusal of a change becomes 503 if the record bears that stamp. A lease's limit of 12 hours had the same gap, and so had a message that its worker had deleted since.

**Tests.** The three cases in `LateChangeTest` whose names begin `unmarkedRepeatOf`, for a FIFO release, the limit and a deleted message, failed before.

**Cost.** The repeat of a change that was itself refused for its time gets 503 too, since that leaves its stamp.

**What that missed.** An independent test of clients found that every SDK's retry of such a release got 503, though nobody had received the message since. A standard queue answers 200.
From version 8 a release succeeds again if the lease's last change was a release by the same call, and no other has been refused since.
A first draft lacked that last condition. A simulated run showed a receipt that was refused and then accepted, which breaks `VALID_RECEIPT_ACCEPTED`.
`unmarkedRepeatOfAReleaseOnAFifoQueueIsNotRefused` now demands success, and failed before. A retry of a longer timeout that has run out still gets 503, since its worker no longer holds the message.
