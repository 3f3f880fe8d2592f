# A purge needs the shard of its name's former queue

**Open.** A fix lost messages, and was undone.

**Found by** a review of the manual against the promise that other shards keep serving.

**How it shows.** A queue is deleted, its shard goes down, and it is created again elsewhere. For 35 minutes, or until that shard is back, its purges get 503.

**Cause.** Only the old shard knows whether a purge is the late copy of one that it had, and such a copy would destroy newer messages.

| Option | Why not |
|---|---|
| Pass purges that were signed after the creation | A client's clock may be 15 minutes ahead. Allowing for that only shortens the wait. |
| Note every purge in the catalog | Purges would need the catalog. |
| Have the deletion copy the queue's purges to the catalog | Their records are hashes that cannot be listed by queue, and a note has no room for a whole shard's. |

**Failed attempt** (`2a1d6e29`). A deletion holds its queue first, and a held queue takes no purge. So the deletion then asks for a Bloom filter over *all* the shard's records, and puts its 32 bytes in the note.
A purge that the filter rules out asks nobody. Any other asks the shard as before, so a false match costs only time. Covering the whole shard also lets the note speak for older ones that were merged into it.

**Why it went.** An independent test made nine overlapping purges of each of eight queues, deleted those, stopped their shard and created them again. In three runs of four, one to three of the 72 retries purged a new queue.
So the filter had ruled out purges that were acknowledged. We did not trace why. Our guess is that a purge which finds its queue empty, or overlaps another, can succeed with no record by name. The old bug only refuses, so it is the lesser.

**Test.** `LatePurgeTest.aQueueThatWasMadeAgainWhileItsOldShardWasDownCanBePurged` is expected to fail.
