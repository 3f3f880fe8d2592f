# After a loss, a retried send was in its queue and in the dead-letter queue

**Fixed in part:** all but the cases at the end. The bug lost nothing.

**Found by** an independent test of recovery, on five real nodes.

**How it showed.** A shard's leader was cut off amid a send. The retry, with the same dedup ID, was acknowledged and became a dead letter on a healthy shard. The other two replicas then lost their disks. After `accept-loss`, both queues delivered the message. A publish does the same if its topic and its queue share the lost shard.

**Cause.** The first attempt is in the survivor's tail, under another serial number than the move names. Only the dedup key links the two, and no move carries that.

## Why 0.3.0 passes for sends

There both attempts happened to get one serial number, so the recovery took the tail's message for the one that had moved. It did so whatever that message was. We ran the story on 0.3.0 with a different message in the tail: its resend was acknowledged, and it was in no queue.
[Giving each term its own numbers](survivors-tail-reused-ids.md) ended that loss, and the luck with it.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Match by sequence number again | It brings back the loss. |
| Drop the tail | It may have been acknowledged. |
| Match by body | Two sends may have equal bodies, and one would be lost. |
| Look the key up when the message moves | The stream finds a message by its key, not the reverse, and only for five minutes. |
| **Keep the key with the message, and put it in its first move** | Chosen. It changes stored forms and the path of a send. |

## The fix

1. Each term begins by keeping a *trace* with every send: its dedup key, attempt tag, serial number and time. A subject stops after five minutes, and all stop at an `AgreeEpoch` entry, which says that every replica has the term's start. Only version 8 writes that entry, and nothing is traced before the first.
2. A copy or a move within the shard takes the trace along, and every move puts it in its `MoveMemo`.
3. The survivor saves its newest 32,768 keys as it applies the loss, before they can expire.
4. `RecalledMoves.mark` looks the trace up there. Two appends match only if one log would not have stored both: the same 128 bits, tags of one call, and less than a window apart. So the match had never committed, and nobody was told that it had.
5. The match takes the retry's place in the move. If the retry had come by a copy or an earlier move, the stranded lease waits for the match's identity instead.

The first design differed in three points.

| First design | Why not |
|---|---|
| A flag in each send's entry | A follower may propose before it has applied the new term's start, which is just when retries come. And the entry of a loss would not know the version. |
| Match by 8 bytes of the key and the time | Calls can share a hash and differ only in their tags. An acknowledged one would be lost. |
| The recall leaves the key's row in the subscriber's inbox | That row has no time. It would drop an acknowledged publish whose copy was lost, if its ID was reused later. |

**The fix lost a send,** which an independent test of it found on five real nodes. A send became a dead letter while the survivor was down, and the loss was accepted. Its dedup ID was reused 350 s later, and that send was acknowledged. After a second loss it was in no queue.
Step 4 had matched it with the first send's move. The two were of different logs, so both had committed, and the survivor's log time had stood still between them. A trace now has its stream's count of losses, and matches only an append under the same count.
Our first three forms of its test proved nothing. In two the shard had never traced, and in one the absent node was replaced during the wait, so that the survivor had the first send.

**Cost.** One more log entry in each term that takes a send. A traced send writes two more rows, and keeps about 70 bytes until it is released. A loss leaves up to 2 MB of keys, until the next loss but one. The cost in speed was not measured.

**Tests.** In `TailOfAShardTest`, `sendInTheTailWhoseRetryHadMovedAwayIsInOneQueue` and `publishInTheTailWhoseRetryHadLeftTheShardIsInOneQueue` failed before. `attemptInTheTailFollowsItsRetryThroughNeighbours` has longer chains. The three that begin with `acknowledgedSendStays` guard against a loss. `SendTracesTest` shows that tracing stops and its rows go, and `UpgradeTest` that nothing is traced before finalizing.

## What remains

[Later work](../missing-evidence.md#first-attempts-in-the-tail) closed three gaps: doubtful IDs, tails of over 32,768 sends, and a subscription's dead-letter queue. These are from reading. Each leaves a double, loses nothing, and needs a survivor that [heard no later leader](replaced-tail-met-the-newer-store.md). The shared hash has a known-bug test.

- The retry came more than a window after the first attempt, or shared its hash with another call.
- The move's target lost its inbox row too.
