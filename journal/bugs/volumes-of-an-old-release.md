# Shards that an earlier release had closed for missing volumes stayed closed

**Open,** and it has no test yet.

**Found by** an independent tester of upgrades. Two nodes had once started on `b58331c9` with no volumes. With those back, 4 of 8 queues still refused sends after the upgrade. Nothing was lost. That was on real processes, with a control that passed.

**Cause,** by reading. Formats 1 and 2 hold sightings of the empty runs and no notes of rebuilds, so `RollbackDetector.check` doubts all.

**What a fix needs.** Perhaps none is possible, if the old data cannot tell an empty run from a rebuilt one. That is not proved.
