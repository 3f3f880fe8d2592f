# Missing evidence after a loss

**Decision.** Where a loss may have taken a dedup key whose message lives on, a possible resend gets 503 for one dedup window. No key is rebuilt. Where evidence was only unwritten, it is now written.

## The problem

After `accept-loss` the survivor took "I have no key" for "it was never sent". A [check of clients' records](bugs/resend-after-a-loss.md) found a message in its queue and in its dead-letter queue. Rebuilding the key needs a trace with every send. But 503 is a third answer, and every lost key is over 315 s after the recovery.

## Who is refused

Only the last two were built.

| Option | Verdict |
|---|---|
| Every send to the shard | It stops the main job for five more minutes, though most losses move nothing. |
| Queues with a redrive policy | It misses a redrive by hand, and a policy that was removed since. |
| **Queues to which the recall's lists lead back** | Chosen. The lists are fetched anyway, and a new leader fetches them again, so nothing is stored. |
| **Every topic** | Chosen. Copies leave no rows to list. A list of each subscriber's floors would need a new call. |

A listed move names its source and the move before. A longer chain, a gap or a silent shard leaves the origin unknown, and then all old queues refuse.

A first attempt under a unique invocation ID can be late, or a proxy's repeat. Its tag has the second of its signature, so it passes only if that is after the recovery. Sends with no ID now get such a tag too. Doubtful IDs are always refused. A sender whose clock is ahead can still pass a held first attempt for a new one; refusing that would refuse every send.

**Wrong guesses.** We took a listed move whose message the survivor lacks for proof of a lost key. A new leader also lists the moves made since, whose bodies are released, and the simulator's queues then waited for five minutes. Messages that came after the loss are now left out. One that came before it and was released still counts, since a leap leaves no record of where the stream had ended. That costs only time.

We also thought that the refusal would make `TailKeys` and `SendTraces` needless. It does not. A first attempt in the survivor's tail is in the log already, and commits with the loss. No client sends it, so there is nobody to refuse.

## First attempts in the tail

| Gap | Fix |
|---|---|
| Doubtful IDs | The rule was always "one log would not have stored both", and `SendKeys` refuses a doubtful rival. So they match too. |
| More sends in the tail than keys are saved | A stream's leader takes nothing beyond 31,744 entries that it has not applied. With bodies of 4 KB its limit in bytes comes first. |
| A subscription's dead-letter queue | A detour's source is a hash, so the stream could not find the publish's trace. Its span now names the topic. |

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

- For 315 s after a recovery, topics and some queues take no send with a dedup ID. Six stories of losses sent such messages straight away, and now send first attempts or wait.
- A recall lasts at least that long.
- A shard that takes moves or copies writes up to five more small entries a second. This was not timed.
- A send pays one comparison for each message, and one test for a recall.

## Tests

`LostKeysTest`, `UndoneCopiesTest.copyThatIsGoneStaysGoneThoughItsLeaderDiedAsItCame`, `TailOfAShardTest` and `SendTracesTest`. With the list of arrivals turned off, only the stories with a purge failed; those with a delete passed.

The simulator's ledgers now send first attempts, since waiting out a refusal left their survivor behind for five minutes. Beside those they send messages with dedup IDs, and resend them after each loss. With the refusal taken out, that failed 1 seed of 60. Two early runs of this check failed with the refusal in. One was [a receipt that waited](leads.md#stalls-and-refusals). In the other the ledger counted a message twice. We traced 7 such seeds of 100. In each, a worker held a message that the loss then took, and that had moved nowhere. Its resend was stored anew, as that of any lost send is, and the old receipt still got an OK. So the queue has it once, but the job runs twice. To refuse that resend would lose the job if the worker fails. The ledger now deletes such messages in place of holding them.
 The fault harness accepts no loss, so its checker had no excuse to end.
