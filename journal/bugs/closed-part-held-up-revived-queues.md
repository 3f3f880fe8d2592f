# A queue with a closed part kept other revived queues from being reopened

**Fixed.** No release had it.

**Found by** reading [the fix](lost-deletion-dropped-publishes.md) for deletions that the catalog has lost.

**How it showed.** In a simulated cluster the catalog lost the deletions of two queues. One was wide, and its other part was closed by an earlier release's recovery, on a shard that was down. The sound queue still had no subject 30 s later, so it would have missed its topics' copies. It was not tried on real nodes.

**Cause.** One job reopens all such queues, and `Routes.refresh` refuses a queue with a closed part. That ended the job before it had written anything, in every round.

**Fix.** The search leaves such a queue out. `FormerSalvage` configures it again when it switches the part over.

**Test.** `RevivedQueuesTest` failed before. It writes the earlier release's row into the catalog itself.
