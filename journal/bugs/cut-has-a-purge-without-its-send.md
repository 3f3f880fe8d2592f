# A cut had a purge, and lacked the send before it

**Open.**

**Found by** a review of [the fix for deletes](cut-lost-a-relayed-job.md). In the simulator a worker sends a job to one cell, and then purges it from another. The 39th cut had it in neither. Removals by ID and deletions are known only by reading.

**Cause.** A cut undoes only the `DeleteMessage` calls that began while it was being taken. A client carries no word of the cut from one node to the next.

**Fix.** Holding such calls up covered purges and removals, but [broke the bounds on stalls](../a-cuts-last-deletes.md) when it held deletes too. Holding up only these rare calls has not been tried.

**Test.** `RelayedJobTest.aCutThatHasAJobsPurgeHasTheSendThatCameBeforeIt`, marked `@KnownBug`.
