# A retry undoes nothing newer

**Decision.** In doubt, a change succeeds only if things are as it asks, and otherwise gets 503. A purge with an ID leaves a record under its queue's name, for as long as its signature lasts.
The cases that are left are [limits](../docs/guarantees.md#retries). [Retried calls](../docs/internals/retries.md) has the rules.

## The problem

0.2.0 guessed in three places, and each guess was shown wrong by a test or on real processes.

| Guess | What went wrong |
|---|---|
| Under a doubtful ID, a change that destroys no message is made again. | A retried `AddPermission` brought back a withdrawn grant. |
| Kotlin's ID is unique. | A clone's equal change got 200 and did nothing. |
| Only a numbered retry can have an attempt still out. | A proxy's copy of a purge, or any purge past a table of 16,384, took newer messages after 315 s. |

## Changes

The first two are one mistake: we chose between "a retry" and "a new call", when an answer exists that is true of both. If the queue is as the call asks, that is success. If not, it is 503.
The rule is one line of `Attempt.isLate`, so it covers creations, tenants and nodes too, and needs no new format.

- **We first meant to compare attempt numbers.** But a proxy and OkHttp repeat attempt 1 as it is, so any success under that ID counts.
- **"As it asks" is not only "equal settings".** `AddPermission` refuses a label that exists, so Kotlin's true retry would have gone from 200 to 503. `AlreadySoException` tells that refusal from others.
- **A call that makes a key is exempt,** since its retry has to make another.

**Cost.** A fork's equal change, after someone has undone the first, gets 503 for 315 s. Kotlin's retried purge gets `PurgeQueueInProgress`, not 200.

## Purges

| Option | Verdict, by reasoning unless a test is named |
|---|---|
| Accept signatures for 150 s | Shuts out clients with slow clocks. |
| Keep every mark for 35 minutes | A mark belongs to one subject and one width. A widening is forgotten after 315 s, and a re-creation changes the subject. |
| Look a purge up at every narrower width | Up to 63 more writes for each purge, and no help after a re-creation. |
| Hash the name, not the subject, into the purge's one key | Attempts on both sides of an upgrade would have different keys, and could race. |
| Note purges in the catalog | A healthy shard could not be purged while the catalog is down. |
| **A second key, by name, in a table of its own** | Chosen. The marks stay as they were, and the record only says "this call has been here". |

A fixed size for that table would let one tenant stop its neighbours' purges for 35 minutes. So it is charged to the budget for dedup keys, which refuses the largest holder first, and its owner is remembered as long as the record.
In `MarkRecordsTest` a flood passes 16,384 records and is then refused, a neighbour is served, and half an hour later the first and the last record still hold. Without the record, 3 of its 4 cases and 4 of 9 of `HeldPurgeTest` fail.

Since one look-up by name speaks for all of a name's queues on a shard, their notes in the catalog can be merged. The next queue goes to the same shard, so a name takes about nine notes however often it is deleted.
Queues from before the upgrade was finalized left no records, and their notes are not merged.

**Cost.** About 8 bytes of memory for each purge, for 35 minutes, and a tick every 10 to 20 s on an otherwise quiet shard. A purge needs its name's former shard for 35 minutes, not 315 s, which matters only if that was down at the re-creation.
A row of notes that overflows now refuses purges of young queues for 35 minutes too. That takes about 130,000 deletions in that time. None of this was measured.

**Built later: notes of changes that are [never dropped](bugs/flood-forgot-a-change.md).** They were pushed out past 65,536, and creations past 32,768. To refuse at that size would stop a cluster that creates its 60,000 queues in half an hour.
A table that grows under the catalog's budget would do, at the price of a new kind of catalog entry.

## The wait at a re-creation

**Wrong guess.** That tombstones by name would end the 3 s. They make purges safe, but the wait is for sends. A send with a dedup ID that has waited in a paused node's socket, and a new send with that ID to the new queue, are the same bytes.
Only their age differs, and a node knows that only to within 2 s: sockets also wait to be accepted, and for their handshakes.

| Option | Verdict |
|---|---|
| Refuse what may have arrived before the node heard of the deletion | Refuses the new queue's first two seconds, on every node. |
| Wait until every node says that it has read all older requests | A call to up to 1,000 nodes, and each needs the same 2 s to be sure. |
| **No wait where the cluster has one node** | Chosen. That node has served the deletion, so it was not paused. |

A lone node refuses the calls that it had begun before the new queue was made, by the catalog's revision, so an old long poll takes none of its messages.
What it gives up: a request that lies unread for under 3 s, while the same node serves its retry, the deletion and the creation, reaches the new queue. A network that is as slow has always had that effect.

On `tideq dev --ephemeral`, with three cores of a busy machine, boto3 deleted, created, used and purged one name 500 times with its retries off. No call failed in three runs.

| Run | `CreateQueue`: median, p99, worst | With its `DeleteQueue` |
|---|---|---|
| 1, beside two other clusters | 6.4, 24, 68 ms | 15, 51, 89 ms |
| 2 | 5.0, 12, 117 ms | 11, 29, 252 ms |
| 3 | 6.9, 17, 49 ms | 16, 36, 58 ms |

## Repeats that are not numbered

The simple fix was 503 for every send with an ID for 315 s after a deletion. But the SDK's retries then get 503 too, so no application would see `QueueDoesNotExist`. So the send's own trace is looked for, now in every part, and after a withdrawn grant.
We had dropped that for wide queues because a row of notes grew to 77 KB. Only a row's last eight wide queues keep all their parts, which bounds that at about 5 KB. A send that cannot be asked about gets 503, where it got 400.
