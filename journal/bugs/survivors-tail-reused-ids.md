# An accepted loss gave one ID to two messages

**Fixed,** and for topics once the upgrade is finalized.

**Found by** an independent test of recovery, on three real nodes.

**How it showed.** A shard's leader was cut off, and logged order B without committing it. The other two acknowledged order A, and then lost their disks. After `accept-loss`, B's resend was acknowledged with A's ID and sequence number.
Simulated clusters then showed two more forms. A claim in the tail got the receipt of a lost delivery, so two workers held one valid receipt. And if A had been redriven, the recovery took B for it: B's resend was acknowledged, and B was in no queue.

**Cause.** IDs and receipts are counted off as entries are applied. Numbers leapt at the first entry after the loss, but the survivor's uncommitted tail comes before that. It took the numbers that the lost majority had given to other entries.

| Option | Verdict |
|---|---|
| Drop the tail | It may be committed and acknowledged. A follower hears of commits late, and a restarted replica does not know that its last entries committed. |
| Leap before the tail | For the same reason, acknowledged messages would change their IDs and lose their receipts. One that had moved away would be doubled. |
| Begin an epoch from the time of day in every term | One node's wrong clock would then reach the numbers at any election, and each later election would skip hours' worth. |
| **Skip a fixed amount in every term** | Chosen, and the only one built. |

**Fix.** No survivor can tell a tail that committed from one that was replaced, so the two histories must not share numbers in the first place. Histories part only at a new term's first entry.
That entry now skips 2^24 numbers for each term since the leader's last entry. The factor keeps two rival successors apart. It is written as an epoch with no time of day, which 0.3.0 applies alike, so it needs no new version. A term that a node of 0.3.0 began has no skip.

**Cost.** A queue's row gains a span, about 20 bytes on disk and 48 in memory, for each term in which it took a message that it still holds. [We had declined that](../epochs-after-a-restore.md) when only restores seemed to need it.
FIFO sequence numbers jump at a change of leader. A skip is 16 ms' worth of the numbers that a restore takes from the clock.

**Test.** `TailOfAShardTest`. All three stories failed before, each with three seeds.

## A publish in the tail

A topic numbers its copies by sequence number, which does not skip, and a queue kept only the highest that it had taken. So a publish in the tail passed for the lost one that had its number. Its client's repeat was acknowledged, and no queue that had the lost one got it. A simulated cluster showed that.

| Option | Verdict |
|---|---|
| Number copies by serial | The tail's are the lower ones. |
| Send all again after a loss, under new numbers | The survivor's cursors are up to a second old, so it would double that second's copies. |
| A row for each copy, as moves have | Rows stay while a replica of the source is away. At a topic's rates that fills disks. |
| A channel for each term | A row for ever for each topic, queue and term. |
| **A floor for each term within the channel's one row** | Chosen, and the only one built. |

**Fix.** From version 8 a copy's memo gives the base of its serial number, which names its term, and says whether every replica of the topic has that term's start. A term's floor covers only its own copies until then, and afterwards merges into the channel's. The old floor covers all terms, so copies that are under way at the upgrade need nothing special. `ArrivalNotes` know a copy by its serial number, for the same reason.

**Cost.** About 10 bytes in each copy's log entry. The row gains 12, and as many for each election while a replica of the topic is away.

**Tests.** The two stories of publishes in `TailOfAShardTest`, which failed before, and three in `InboxTest`.

### That fix doubled a retried publish

An independent test of it, on real nodes, retried the publish *before* the loss, as SDKs do. The retry was delivered and deleted. The first attempt then came from the tail, where the single floor had covered it by luck.

Only the queue has seen both, and it knew no dedup key. The stream's own window would not do, since a loss may be accepted hours later. So a publication now keeps 8 bytes of its key. While a replica of the topic lacks a term's start, that term's copies of the first five minutes leave an inbox row under their key. A copy is a repeat if its key's row cannot be of its own history, so an ID that is reused later is never dropped.

**Cost.** 8 bytes in each publication and 9 in each copy's entry. After an election with a replica of the topic away, five minutes' copies keep a row each until it is back or replaced.

**Test.** `publishInTheTailWhoseRetryWasDeliveredDoesNotComeAgain`, which failed before.

### The keys' rows went too soon

The rows went once the topic's shard had been level at two passes, a minute apart. That guessed how long a tail takes to come. Another independent test kept the subscriber over its quota for three minutes after the recovery, and the deleted publish came again.

**Fix.** The sweeper now also asks the topic's shard, by `ListTails`, which queues have unsettled copies from before its last loss. Their rows stay. Sequence numbers leap at a loss, so any leader can tell, and nothing is stored. Only version 8 makes such rows, so no older node is asked. We left `CheckLevel` alone, or one suspended tenant would keep every recall from ending.

**Cost.** One more call a minute for each topic's shard, while there are rows.

**Test.** `publishInTheTailWhoseRetryWasDeliveredDoesNotComeAfterALongHold`, which failed before.

## What remains

A first attempt in the tail stayed in its queue though its retry had moved away. That has [its own fix](retried-send-in-both-queues.md).

From reading, a key's row does not wake the sweeper. It stays until a move or a new leader does.

From reading, a tail's copy whose queue was deleted after taking the retry goes to the subscription's dead-letter queue, which has no row of its key.

From reading, sequence numbers can also mislead a state store that survives from the newer history beside a stream from the older one. That has [since been fixed](replaced-tail-met-the-newer-store.md), but for two different survivors.
