# Missing evidence after a loss

**Decision.** A loss may have taken any dedup key of its shard, so a possible resend gets 503 there for one dedup window. No key is rebuilt. Where evidence was only unwritten, it is now written.

## The problem

After `accept-loss` the survivor took "I have no key" for "it was never sent". A [check of clients' records](bugs/resend-after-a-loss.md) found a message in its queue and in its dead-letter queue. Rebuilding the key needs a trace with every send. But 503 is a third answer, and every lost key is over 315 s after the recovery.

## Who is refused

| Option | Verdict |
|---|---|
| Every send to the shard | It stops the main job for five more minutes. |
| Queues with a redrive policy | It misses a redrive by hand, and a policy that was removed since. |
| Topics, and queues to which the recall's lists lead back | Built first; [its patch](refusing-only-where-moves-lead.patch) is kept. It misses a message that a worker holds: see below. |
| Those, and queues with a lease whose body is lost | It misses a survivor that lacks the lease too. |
| **Possible resends, in every queue and topic from before the recovery** | Chosen. It reads no list, and is the shortest. |

**The first design failed its own check.** With resent messages held through the loss, the simulator failed 13 seeds of 100. In 7 a worker held a lost send, its resend was stored anew, and the job ran twice at once. The other 6 stalled, as [a receipt waited](bugs/receipt-waited-for-a-lost-move.md). Its author had the ledger delete such messages instead, and argued that a refusal would lose the job if the worker failed. But a 503 loses nothing: the sender still has the message. A tester (a model) widened the rule, fixed the receipt and restored the check, and the same 100 seeds passed.

A first attempt under a unique invocation ID can be late, or a proxy's repeat. Its tag has the second of its signature, so it passes only if that is after the recovery. Sends with no ID now get such a tag too. Doubtful IDs are always refused, which shuts their clients out of the shard for the window: most of their tags have no room for a second. A sender whose clock is ahead can still pass a held first attempt for a new one; refusing that would refuse every send.

**A wrong guess.** We thought that the refusal would make `TailKeys` and `SendTraces` needless. It does not. A first attempt in the survivor's tail is in the log already, and commits with the loss. No client sends it, so there is nobody to refuse.

## First attempts in the tail

| Gap | Fix |
|---|---|
| Doubtful IDs | The rule was always "one log would not have stored both", and `SendKeys` refuses a doubtful rival. So they match too. |
| More sends in the tail than keys are saved | A stream's leader takes nothing beyond 31,744 entries that it has not applied. With bodies of 4 KB its limit in bytes comes first. |
| A subscription's dead-letter queue | A detour's source is a hash, so the stream could not find the publish's trace. Its span now names the topic. |

## Two doubles that stay

| Case | One history | The other, with the same bytes | Why the double is chosen |
|---|---|---|---|
| A first attempt in the tail of a survivor that [heard no later leader](bugs/replaced-tail-met-the-newer-store.md), whose lost retry a worker holds, or had moved to a shard that lost the arrival too | The entry never committed, and its retry was delivered or moved. | The entry was acknowledged, and never delivered. The lease or move was only on the lost disks. | To drop the entry would lose an acknowledged send. |
| A first attempt with no dedup ID, signed after the recovery by its sender's clock | The clock is ahead, a proxy held the request, and its retry is lost. | The clock is right, and the send is new. | To refuse it would refuse every send, for as long as a signature may be ahead. |

## Arrivals with no note

An [arrival's note](bugs/ended-arrivals-came-again.md) was written once, by the leader that took the batch, and nobody heard if that failed.

| Option | Verdict |
|---|---|
| A new leader scans the inbox | Copies have no rows, and a failover must not scan minutes of moves. |
| Write the note before the append | It cannot say which sequence number the message got, or whether it got one. |
| Each replica remembers recent arrivals in memory | A restart or a snapshot forgets them. |
| **The stream lists arrivals until they are cleared** | Chosen, and the only one built. |

The leader writes its notes from that list, repeats those that fail, and clears the list 200 ms later. A purge waits for the notes, and a delete waits while one has failed. The list is written to pages only if a save meets it. Listing begins at the first clearing, which only version 9 writes.

## Cost

- For 315 s after a recovery, the shard's old queues and topics take no new send with a dedup ID, **so its FIFO queues take none at all,** even if the survivor lacked nothing. Stories of losses that sent straight away under new dedup IDs now send first attempts. The window could count from the last moment at which the lost majority could acknowledge, which is often minutes earlier. That needs the wiped nodes' word and a new stored field, and was not built.
- A recall lasts at least that long.
- A shard that takes moves or copies writes up to five more small entries a second. This was not timed.
- A send pays one comparison for each message, and one test for a recall.

## Tests

`LostKeysTest`, `UndoneCopiesTest.copyThatIsGoneStaysGoneThoughItsLeaderDiedAsItCame`, `TailOfAShardTest` and `SendTracesTest`. With the list of arrivals turned off, only the stories with a purge failed; those with a delete passed.

The simulator's ledgers now send first attempts, since waiting out a refusal left their survivor behind for five minutes. Beside those they send messages with dedup IDs, and resend them after each loss. Workers hold those through the loss like any other. The fault harness accepts no loss, so its checker had no excuse to end.
