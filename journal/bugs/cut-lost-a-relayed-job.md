# A cut had a job's delete, and lacked the send before it

**Fixed,** but for the cases at the end of [the design's entry](../a-cuts-last-deletes.md).

**Found by** a review of the cuts' design, and listed in the manual of 0.4.0 as a limit. Nobody had seen it. In the simulator, a worker that hands one job to and fro between two cells was left with no job in 5 of 200 cuts.

**Cause.** One bit in the frames between nodes orders a cut. A client that sends on one node and then deletes on another carries no such bit. If the first node was past the cut and the second was not, the job was in neither queue.

**Why no seed showed it.** On three or five nodes the send's own replication takes nearly every node past the cut. The check of restored cuts also asked for no more than what was answered before the first freeze. It now asks for every send that preceded one of the cut's deletes, but 40 seeds still passed without the fix. Only the directed test fails.

**Fix.** The cut undoes each delete that a node began between the cut's *ready* and its own passing. Those jobs run again after a restore.

**Test.** `RelayedJobTest`, which lost the job in its 23rd cut without the fix.

**Cost.** No call waits. A restored site runs again the jobs that were deleted within about one round trip before its cut.
