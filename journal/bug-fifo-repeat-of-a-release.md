# On a FIFO queue, an unmarked repeat of a release got a final 400

**Open.** It was found too late for a fix to be tested, and none was tried. No message is lost.

**Found by** an independent tester who checked recorded runs, in 6 of 6 tries. A change to 0 s succeeded, and its repeat under the same ID and attempt got "The receipt handle has expired". A marked one gets 503. That was on real processes, with a control that passed.

**Cause,** by reading. `ReceiptUse.judge` looks for the call's stamp only for a stale receipt. A FIFO lease that the first attempt ended counts as lapsed.

**What a fix needs.** Answer that the outcome is unknown for a lapsed lease too, if it bears that stamp.

**Test.** `LateChangeTest.unmarkedRepeatOfAReleaseOnAFifoQueueIsNotRefused` is expected to fail.
