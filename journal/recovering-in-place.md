# Recovering a shard in place

**Decision.** After an accepted loss a queue keeps its subjects. Its numbers leap by 2^48, and the leader reconciles the two stores once before it serves. No body is copied.

## The problem

[The first design](accepting-a-loss.md) copied each queue to a fresh subject, only so that no number was used twice. That gave one fact, how far the copy had come, three owners: the stream,
the state store and the catalog. A second loss could roll back each of them. Every fix added a record to reconcile them by, and one of those [brought back a whole purge](bugs/undone-move-revived-a-purge.md).
The copy also forgot leases, receive counts and dedup keys, and could not start on full disks.

The simulator had missed all this. It cut off a whole node, so the survivor's two stores hardly differed, and it then excused every earlier message.

## What replaced it

The first design had rejected a leap untried, because the engine counts on dense numbers. It counts on them in fewer places than we feared. A gap reads as released, which the stream could always represent.

| Question | Chosen | Not chosen |
|---|---|---|
| What triggers the leap | The first entry of the era, if the loss's number is at least 1,024. Only a finalized cluster gives such numbers, so old logs replay as they did. | A command from the new leader: a forwarded send could come first, and take a number that the state store has as deleted. A field in the epoch's entry: a leader that is elected after the survivor's crash would need the version too. |
| How far | To the count of losses times 2^48 | Just past the state store's highest key. That needs the stores to meet before the stream takes a send, and reuses numbers that only the lost replicas knew. |
| How a view learns of a gap | A finished record at its start. `ViewLoader` already skips a released run from there. | Scanning the stream at each load, which would make every restart read the backlog. |
| What runs meanwhile | Nothing: no replica has views until the leader writes `Recovered`. | Guards in the sweeper, the mover, the tasks and the window. A state replica can see a new number before its stream has leapt, and would count 2^48 visible messages. One rule covers them all. |
| The order that accepts a loss | Kept. It names the survivor's term and last entry, and expires. | One catalog row that the survivor acts on. A row waits for ever, so it would need the same checks, and eras must stay for replicas that were named as gone. |

All but the chosen ones were only reasoned about.

## What we had missed

- **`Attempts` packed a sequence number into 48 bits,** with a time above it. After a leap, a retried receive would not have found its messages. We saw it in a search for the number 48. It now has 57 bits, which is why a shard can take 501 losses and no more.
- **A floor inside a gap.** No record can be made under the floor, so the loader now stops at the floor too.
- **A deleted queue whose stream missed the deletion** kept its bodies in the first draft. The state store had archived it, and rewriting its profile did not list it again. `MissedDeletionTest` found that.
- **A purge that only the stream had** was known only as far as the sweeper had released it. Its mark is kept under a hash, and cannot be listed. So a purge now also writes one row in the stream, beside its write to the state store. The test failed before that.
- **Our own oracle** was wrong in 5 seeds of 60: a replica had moved to a node that was not starved.

## Old data

A copy that release 0.2 left half done has messages in two subjects, and no leap can join them. So a small copier stays: `FormerSalvage` and `FormerCopy`. It writes only the old forms, and needs no finalize.
A subject that awaits it has no view, which replaced the old hooks in the sweeper, the mover and the tasks. `FormerSalvageTest` opens such a cluster, which the real 0.2.0 made and which was killed at message 258 of 910.

At first it did not read the notes by which 0.2 followed a copy through a second loss, and [lost messages](finishing-an-old-salvage.md).

## Costs

- After a shard's first loss its sequence numbers take 7 bytes in entries and frames, where they took 1 to 4. Shards with no loss are unchanged.
- The whole shard is closed for one pass over its index, where queues used to open one by one.
- A purge has one more entry in the stream.
- Bodies that are damaged on the survivor are no longer dropped after 20 s. They are lost bodies like any others, and wait for `shard delete-lost`.
