# After a loss, a retried send was in its queue and in the dead-letter queue

**Open.** Nothing is lost.

**Found by** an independent test of recovery, on five real nodes.

**How it showed.** A shard's leader was cut off amid a send. The retry, with the same dedup ID, was acknowledged and became a dead letter on a healthy shard. The other two replicas then lost their disks. After `accept-loss`, both queues delivered the message. A publish does the same if its topic and its queue share the lost shard.

**Cause.** The first attempt is in the survivor's tail, under another serial number than the move names. Only the dedup key links the two, and no move carries that.

## Why 0.3.0 passes for sends

There both attempts happened to get one serial number, so the recovery took the tail's message for the one that had moved. It did so whatever that message was. We ran the story on 0.3.0 with a different message in the tail: its resend was acknowledged, and it was in no queue.
[Giving each term its own numbers](survivors-tail-reused-ids.md) ended that loss, and the luck with it.

## Options

None has been built.

| Option | Verdict |
|---|---|
| Match by sequence number again | It brings back the loss. |
| Drop the tail | It may have been acknowledged. |
| Match by body | Two sends may have equal bodies, and one would be lost. |
| Look the key up when the message moves | The stream finds a message by its key, not the reverse, and only for five minutes. |
| **Keep the key with the message, and put it in its first move** | The design below. It changes stored forms and the path of a send. |

## The design

1. While a replica lacks a term's start, each send of that term's first five minutes keeps 8 bytes of its dedup key in a row under its sequence number. Topics' copies have the same rule. The log entry must say so, or replicas would differ. A copy keeps the key in its memo in the same way.
2. The message's first move puts that key and its time of sending in `MoveMemo`, and moves within the shard pass them on. The target already keeps the memo until the source is level.
3. The survivor saves the keys of its last five minutes as it applies the loss, before they can expire.
4. `RecalledMoves.mark` looks there when it has no message with the move's serial number. It marks the message with that key as moved, if the two were sent within one dedup window. An ID that was reused later is thus never dropped.
5. A topic's tail makes its copy only after the loss. For that the recall leaves the key's row in the queue's inbox, before the topic's lane may send.

Steps 1 to 3 need a cluster version.

**Tests.** `sendInTheTailWhoseRetryHadMovedAwayIsInOneQueue` and `publishInTheTailWhoseRetryHadLeftTheShardIsInOneQueue` in `TailOfAShardTest`, both marked `@KnownBug`.

## A fix that is built, and not yet in

[The patch](../retried-send-in-both-queues.patch) departs from that design, since two of its steps could lose a message, and says how. With it the recovery tests and 300 seeds pass, and five real nodes no longer double a standard or FIFO send, in one run each.

It adds a command and four kinds of row to version 8, and touches sends and deletes. It has had no independent test, no timing and no roll from 0.3.0. By reading, it still doubles a retry under a doubtful ID, from before finalizing, or in a tail of over 32,768 sends.
