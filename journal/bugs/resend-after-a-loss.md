# After a loss, a resend doubled a message that had moved

**Fixed,** by [refusing the resend](../missing-evidence.md). Nothing was lost.

**Found by** an independent check of clients' records against the promises, on four real nodes.

**How it showed.** The later survivor was down. A send with a dedup ID was acknowledged, and became a dead letter on a sound shard. The other two replicas lost their disks, and the loss was accepted. A resend 49 s after the send got a second ID, and both queues had the message.
That breaks `ONE_ID_PER_SEND`. It still does after [the fix for a retry in the survivor's tail](retried-send-in-both-queues.md). From reading, a redrive and a topic's copy do the same.

**Cause.** Dedup keys are rows of the source's stream, and the survivor never had this one.

## Can the recall rebuild the key?

The plan was to take it from the trace in the move's memo, which `RecalledMoves.mark` already reads. We printed what that method gets in this story: a memo of 0 bytes, and no trace.
Sends are traced only at the start of a term that some replica has missed, and a follower that goes down starts no term. So no surviving disk has the key, and no change to the recall alone can help. The message cannot give it either: two sends may have equal bodies.

A whole fix needs all of these, and none was built:

1. Trace every send while any replica lacks it, which is not known when its entry is applied. That means every send, or a new kind of entry when a follower falls behind. A trace costs two rows.
2. Put traces in topics' copies too, and list those in the recall.
3. A new command of the stream, which writes a key for a message that it never had.
4. Hold every send to an old queue until all other shards have answered. Today sends wait for 30 s at most, so one more dead shard would stop them for good.

The last trades a double, after a loss that an operator has accepted, for an outage of sends. And a job that was finished in the lost minutes would still run again on a resend.

What we had missed is that the hold need not last for good: every lost key is over within 315 s.

**Tests.** `LostKeysTest`, and `TailOfAShardTest.resendOfWhatTheSurvivorNeverSawAndHadMovedAwayIsNotStored`.
