# Any number of moves across a loss

**Decision.** A message keeps one identity for life and counts its moves. After a loss, a copy moves on to the nearest later stay that any shard remembers.
[The manual](../docs/internals/lost-data.md#moves-after-a-loss) has the steps.

## The problem

[Three repairs](bugs/lost-arrival-lost-its-lease.md) had each rebuilt one more link of a message's path, backwards from the last inbox row. A sweep of 234 chains still doubled 16.
All three assumed that a stale copy must retrace its path. That needs the whole path, which has no bound. But the copy need only get to *some* later point of it, and for that two copies must be comparable.

## Options

Only the last was built. The others failed on paper.

| Option | Verdict |
|---|---|
| Name more earlier moves in each row or body | Any fixed number fails one move later. |
| Drop the copy with fewer moves | The later stay may be only a record, and then the stale copy has the last body. It also frees a body before the other is on every replica. |
| Have the stale copy send the later move in its source's name | That source's floor can pass the number meanwhile. Then "forgotten" and "lost" look alike. |
| Key the inbox by identity | A floor needs one source with rising numbers, so rows could never be forgotten. It does nothing for a copy that stays where it is. |
| Ask the other shards about each live message | They would need an index by identity, which every move pays for, or a scan of all their bodies. |
| **Publish the stays whose past is unknown, and let a stale copy make an ordinary move to one** | Chosen. Only recovered shards scan. The move has its own number, so settling, floors, purges and a second loss need no new rule. |

The look-ups by a move's number stay. They are the rule's commonest case, the next stay, and save the scan. The row's memo stays for the same reason: without it every wholly missed stay would be a gap.
So this replaces the hashed trail and a row of the guarantees, but the code has grown.

## Why some shard always remembers

Take a copy that a loss can bring back. Its shard has a replica that is behind, so the row of its next move is kept. That row survives, or its stream has a replica that is behind too, and then the row after it is kept, and so on.
So either a later row survives, or no stream has a later copy.

That did not hold at first. A floor waited only for the source's state store. With its stream behind, the row went after six minutes, and **two moves were enough** to double a message, with nothing left to show it but the two bodies.
A floor now waits for both stores. After a loss it waits until every shard is level, since the shard with the stale copy may lose its disks later.

## Wrong guesses

- **A search at the recovery is not enough.** A sound source sends a lost move again, and a resumed move can land in another stay that was missed. So arrivals are checked too, before their append.
- **The first version used no gap until it had heard every shard.** A gap took one copy, and a silent shard might hold a second, or a nearer gap. So one shard that was down kept copies visible that were known to be stale.
  Now a gap stays open and sends every copy on under one number, which the next inbox takes once. Any later gap is then right, and the nearest is only the likeliest to keep the message's ID.
- **A list that was not yet whole was refused,** and the router repeats a refusal for 2 s. With another shard down, the list of gaps so held clients for 7 s in place of 5, and `LossTest` failed. The answer now says whether the list is whole.

## What it costs

Sends, receives and deletes of messages that never moved do nothing new. A dead letter's body gains a byte, its record two and a memo three. None of it was timed.

A recovered shard keeps the cluster's gaps [in its state store](#gaps-out-of-the-heap). If there are any, it reads the bodies of its live moved messages before it serves, and again under each new leader until the recall ends.
While any replica in the cluster is away, it does not end, and the targets of that shard's moves keep their rows.

A copy that brings the last body across a gap can have another ID than the lost one, since nobody knows whether a skipped move was a redrive.
An identity has 64 bits. With 100 million live messages and 100,000 gaps, two collide in one recovery of two million.

## How it was checked

`ChainsOfMovesTest` has named chains of up to ten moves, with cycles, deleted queues, leases and a second loss, and random ones of up to twelve.
Of 200 random chains, 21 failed before and none after. `MoveLedger` no longer excuses a double after moves that were wholly missed.

Five rules were taken out in turn: the search, the check of arrivals, the floor's wait for the stream, the clients' wait for the lists, and a gap's staying open. A test fails without each.
The two waits survived at first. The floor's case had left the first queue's stream current, which freed the stale body. In the other's, every gap was known before the last shard asked.

## Gaps out of the heap

At first each recovered shard's leader kept all of the cluster's gaps in a map. There can be one for every lost move, so a large redrive that a survivor had missed could stop the nodes that were to repair it.

| Option | Verdict |
|---|---|
| Keep only so many, or search in passes with a part of them each | Arrivals are checked at any time, so a copy whose gap is not in the heap would be doubled. |
| A filter of fixed size, and a question to the other shards at each hit | A silent shard could then hold up a move, or keep a copy visible that is known to be stale. |
| Notes in the state store under the whole identity | The store's heap has an entry for each 32,768 keys in use or retired. That is one for each first queue, for good. Not built. |
| **Notes in a hash table of 16 million keys for each loss** | Chosen. They lie behind the store's cache of pages, and are retired when the recall ends. A message keeps its 15 earliest gaps and its last, so no note outgrows a write. |

One rule had to change. A search was due when the map had grown. But a new leader finds gaps already noted, and must search all the same.
`ChainsOfMovesTest.nextLeaderSearchesForGapsThatWereOnlyNoted` fails without that. [Real processes](breaking-the-recovery.md#chains-of-moves) have the figures.
