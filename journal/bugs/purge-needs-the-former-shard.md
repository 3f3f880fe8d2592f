# A purge needs the shard of its name's former queue

**Open.** No fix was built.

**Found by** a review of the manual against the promise that other shards keep serving.

**How it shows.** A queue is deleted, its shard goes down, and it is created again elsewhere. For 35 minutes, or until that shard is back, its purges get 503.

**Cause.** Only the old shard knows whether a purge is the late copy of one that it had, and such a copy would destroy newer messages.

| Option | Why not |
|---|---|
| Pass purges that were signed after the creation | A client's clock may be 15 minutes ahead. Allowing for that only shortens the wait. |
| Note every purge in the catalog | Purges would need the catalog. |
| Have the deletion copy the recent purges to the catalog | The right fix. But their records are hashes that cannot be listed by queue, and the deletion's note is written before the queue is sealed. It needs new forms in the stream, the reply and the catalog. |

**Test.** `LatePurgeTest.aQueueThatWasMadeAgainWhileItsOldShardWasDownCanBePurged` is expected to fail.
