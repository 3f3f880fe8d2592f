# `delete-lost` trusted what a silent replica had once said

**Fixed.**

**Found by** an independent tester of the operator's tools, by reading. It was shown in simulation, not on real processes.

**Cause.** `BodyRepair` remembers that a replica lacks a body after it falls silent, for `status` and `can-stop`. The deletion used the same memory, though that replica's read may have failed only once.

**Fix.** The deletion first asks every replica again (`LocalCopies.confirmLoss`), and is refused if one does not answer.

**Test.** `MoveSafetyTest.aLostMessageIsNotDeletedOnTheEarlierWordOfASilentReplica`.

**Cost.** One more pass over the lost bodies, and no deletion until a replica that is down is back or replaced.
