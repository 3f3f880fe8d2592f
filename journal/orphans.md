# Only the shards record orphans

**Decision.** A queue that a restored catalog lacks stays on its shards, and is found by asking them. The catalog records only which revisions a loss may have taken.

## The problem

Such a queue's messages were acknowledged, and its shard is sound. But no route led to them, nothing showed them, and a shard's own recovery drops the subjects that the catalog lacks.

## Telling lost from deleted

The catalog keeps no list of deleted queues, and a shard that goes back to a survivor can hold a deleted one again.

| Option, by reasoning | Verdict |
|---|---|
| Drop nothing that the catalog lacks | Deleted messages would be offered for restoring, after every loss of a shard. |
| Drop nothing once the catalog has had a loss | On three nodes the catalog is lost with every shard, so that is the same. |
| Record the revisions between the last confirmed one and the reopening | **Taken.** A subject is a revision. Outside those gaps the catalog saw the queue made, so it also saw it deleted. |

## Finding them

A table of orphans in the catalog would make `status` cheap, but it is a second owner of the fact: it needs a mark for each shard that was searched, and can itself be lost or go stale.
Asking on every `status` would make that wait for each shard that is down. So each command searches afresh, and the catalog's leader keeps only a count in memory.

Each restore or delete lists every shard's profiles, to find a wide queue's other parts. That suits the few orphans of a lost moment. Thousands would be slow, and a backup is the tool for those.

## Restoring and deleting

Both are an ordinary pending entry with the orphan's parts, so the catalog's leader finishes them if their caller dies. Two restorations under different names share no key, and both would be written.
So each also touches one fixed key, and conflicts with any other that was decided from an older view.

A profile has the rules that a shard enforces, and not the visibility timeout, policy or tags. Copying those to every shard would cost each queue memory for a rare day, so a restored queue has the defaults.

## A wrong guess

The search addresses a shard under subject 0. While a shard's recovery still closed its old subjects, that was closed too, so each recovered shard looked silent. Three tests showed it, and recovery in place removed the cause.

## Numbers

The simulator's seeds with an accepted loss now end with one that no copy covers. The first 61 restored 138 orphans, each with exactly its messages.
