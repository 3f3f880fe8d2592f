# A shard knows whose queue a subject is

**Decision.** A queue has a random ID, which its shards record and check. And a restored catalog uses no revision that the lost majority may have used.

## The problem

A subject is the revision of the write that made it. After `accept-loss catalog`, a survivor's uncommitted creations took revisions that the majority had given to another tenant's queues, and [8 of 8 messages went to the wrong tenant](bugs/tail-took-subjects.md).
The shard could not object: all it knew of a queue was a version and some rules, and the versions were equal too.

## Options

Only the chosen ones were built. The rest were turned down by reasoning.

| Option | Verdict |
|---|---|
| Random subjects | The state store's archive and `isNewerThan` rely on subjects rising. |
| An ID in `Configure` and `Drop` alone | It passed for the first plan, since a route is given out only once its shards have it. But a node remembers that by version, and the two histories share versions. |
| The ID in every call too | **Taken.** |
| The ID as a field of the frame that carries a call | It needs a new kind of frame, and one more argument through the router, the backlog and the engine. At the end of the call itself, under a flag in its head, only the router and the engine know of it. |
| New revisions for unconfirmed writes, alone | It keeps a restoration from colliding, but nothing would catch the next way to reuse a revision. |
| IDs alone | Three holes stay. Queues from before IDs collide as before. Two queues can have one subject on different shards, where no shard sees both, while the index by subject and the numbers of moves assume that it is unique. And a pending change can have the version that its shard holds for other rules. |
| Both | **Taken.** |

New revisions cost little code, since a pending entry does not store its version or its new subjects: they are read off its revision. Storing the same bytes again renumbers it.
The price is one rare case. If a creation was committed, but the survivor has only its first write and no copy has any, the queue comes back empty and its messages are an [orphan](orphans.md).

## Queues from before IDs

The plan was a random ID for each, by an ordinary change. That has two faults. A change stops a queue until all its shards have it, 60,000 times over. And if the catalog loses the backfill, it draws another ID, the shard refuses that, and a sound queue is set aside.
So an old queue's ID is a hash of its account, name and time of creation. The shards record it under the version that they have, and the entry follows.

A subject with no owner goes to the first claim. A shard that loses its majority can forget an owner, so refusing that claim would also set sound queues aside.

## Moves

A dead-letter rule and a move's record name a part, and no ID. Adding one would change every moving record. A move never leaves its account, so it carries its source's owner, and the target compares accounts.
A wrong queue of the same tenant would pass that check. It would need a reused subject, which the new revisions rule out.

## Cost

A routed call is 8 bytes longer, and the engine compares one more number, which lies beside the version in the view. A profile grows by the queue's name and about 16 bytes. A deletion passes one more barrier on each shard.
