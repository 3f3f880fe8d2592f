# Shards that an earlier release had closed for missing volumes stayed closed

**Open.** We know of no fix that is safe.

**Found by** an independent tester of upgrades. Two nodes had once started on `b58331c9` with no volumes. With those back, 4 of 8 queues still refused sends after the upgrade. Nothing was lost. That was on real processes, with a control that passed.

**Cause,** by reading. Formats 1 and 2 hold sightings of the empty runs and no notes of rebuilds, so `RollbackDetector.check` doubts all.

**Why it stays.** Two histories leave the same kind of evidence: two old disks, and a third that has sighted one forgotten run of each. In one, the two empty runs came together and the shard was closed.
In the other they came in turn, were rebuilt, and acknowledged a write while the third node was down. To open the shard would lose that write with no report. Only the operator knows which it was, and `accept-loss` is how to say so.

**The attempt.** We read a sighting of the old form as one of an empty run that was rebuilt nowhere. The closed group then opened, whole, in 10 seeds of 10.
So did the other history's, in 10 of 10, without its acknowledged write and with no replica diverged. We undid it.
We then looked for a difference in the witness's own replica. Its term and its last index were the same in both histories, in every seed: a rebuild writes no entry.

**Tests.** `ReturningDiskTest` tells both, with the witnesses' sightings rewritten in the old form. `groupThatWasClosedUnderFormatTwoOpensAgain` is expected to fail, and `groupInWhichBothWereRebuiltUnderFormatTwoStaysClosed` guards the other side.
