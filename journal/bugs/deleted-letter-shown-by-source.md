# A source showed a dead letter that its target had deleted

**Fixed.**

**Found by** a review of the manual, which admitted it, and then shown on real processes. The target's answers to the source were cut. A worker deleted the letter, and 2 s later the source still counted, listed and returned it.

**Cause.** A message stayed in flight in its source until the target's answer came.

**Fix.** Those calls [ask the target](../moves-across-losses.md#a-source-that-showed-a-deleted-letter) about the moves that may have been sent, and answer 503 if it is silent.

**Test.** `LeavingMessagesTest`.

**Cost.** A source's counts fail while a target that may have its last batch is down. Sends, receives and deletes go on.

A new leader must assume that its predecessor sent the batch, so this also hits moves that began after their target went down. On real processes with 8 of 20 shards down, 30 of 30 such sources answered their counts.
After each live node had been paused for 3 s, 30 of 30 answered 503, and all still took sends. A note in the log before a batch's first attempt would tell these apart, at one more write for each batch. It was not built.

0.2.0 answered these counts, so the note is now made the other way round, and costs nothing while targets answer. A leader that finds a shard silent stores how far it has sent (`MovePauses`), and ends that pause before it sends again.
The first version let a new leader end the pause just to try, and a second failover lost it. It now asks first. A queue with no move under way never asked, and so never got this 503.
Until the upgrade is finalized no pause is stored, since a leader of 0.2.0 would send in spite of it and leave the same state.

## Why some count must wait

A source has sent a move, and its target falls silent. In one history the move never arrived, and the source's count must include the message, which was acknowledged and is nowhere else.
In the other it arrived, and a worker's delete was acknowledged, so no count may include it. The source sees the same in both, so it can only refuse.

Another protocol moves the wait. If the target delivers only once the source has committed the departure, then a target whose source falls silent cannot tell whether the message is its own yet, and cannot count or purge.
Some last word passes between the two shards, and the one that awaits it is in doubt. `LeavingMessagesTest.countIsRefusedWhileItsTargetIsSilentAmidAMoveAndIsExactAfterwards` plays both histories.
