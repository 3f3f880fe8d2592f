# `join --replaces` on a cluster of one node never ended

**Fixed.**

**Found by** an independent tester of [a fix](leaving-survivor.md), in 2 of 2 runs with no fault. Node 1 stayed the only voter after three had joined, and `status` said that all was well. That was on real processes, with a control that passed.

**Cause,** by reading. `Aligner.step` waits for the leaver to give up the lead, and a sole voter has no heir.

**Fix.** A leader is replaced like any other voter. It enters the joint membership, and hands over inside it.

**Test.** `SoleVoterTest.onlyNodeIsReplaced` failed on every seed before.
