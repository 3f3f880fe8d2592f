# A source showed a dead letter that its target had deleted

**Fixed.**

**Found by** a review of the manual, which admitted it, and then shown on real processes. The target's answers to the source were cut. A worker deleted the letter, and 2 s later the source still counted, listed and returned it.

**Cause.** A message stayed in flight in its source until the target's answer came.

**Fix.** Those calls [ask the target](moves-across-losses.md#a-source-that-showed-a-deleted-letter) about the moves that may have been sent, and answer 503 if it is silent.

**Test.** `LeavingMessagesTest`.

**Cost.** A source's counts fail while a target that may have its last batch is down. Sends, receives and deletes go on.
