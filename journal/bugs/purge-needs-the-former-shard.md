# A purge needs the shard of its name's former queue

**Fixed in part,** from version 8: for purges with an invocation ID, unless the old shard had very many.

**Found by** a review of the manual against the promise that other shards keep serving.

**How it shows.** A queue is deleted, its shard goes down, and it is created again elsewhere. For 35 minutes, or until that shard is back, its purges get 503.

**Cause.** Only the old shard knows whether a purge is the late copy of one that it had, and such a copy would destroy newer messages.

| Option | Why not |
|---|---|
| Pass purges that were signed after the creation | A client's clock may be 15 minutes ahead. Allowing for that only shortens the wait. |
| Note every purge in the catalog | Purges would need the catalog. |
| Have the deletion copy the queue's purges to the catalog | Their records are hashes that cannot be listed by queue, and a note has no room for a whole shard's. |

**Fix.** A deletion holds its queue first, and a held queue takes no purge. So the deletion then asks for a Bloom filter over *all* the shard's records, and puts its 32 bytes in the note.
A purge that the filter rules out asks nobody. Any other asks the shard as before, so a false match costs only time. Covering the whole shard also lets the note speak for older ones that were merged into it.

**What remains.** A purge with no ID leaves no record by name. By calculation, the filter matches 1% of new purges after 20 records in 35 minutes, and a third after 100.
There is none for a queue from before version 7, or if the shard took over 500 ms to give it. An exact list needs records that name their queue, which is a new kind of entry in the stream.

**Cost.** A deletion takes one more commit on its first shard.

**Tests.** `LatePurgeTest.withTheOldShardDownANewPurgeWithAnIdPassesAndALateCopyDoesNot` failed before. `aQueueThatWasMadeAgainWhileItsOldShardWasDownCanBePurgedWithNoId` is expected to fail.
