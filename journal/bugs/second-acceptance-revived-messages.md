# A loss that was accepted twice brought back a message that had moved

**Fixed.** The copying has since [gone](../recovering-in-place.md), and its tests have gone into `RecoveryTest` and `RepeatedLossTest`.

**Found by** the simulator's new stories of accepted losses, in seed 3000094 of that day. It was not tried on real processes.

**How it showed.** The operator asked several nodes to accept one shard's loss while the catalog was being restored. One dead letter was then deleted twice, though the survivor had every entry.

**Cause.** Two acceptances were under way at once, so the second closed the fresh subject as a [second loss](second-loss-undid-the-copy.md) would. A copy then ignores the old subject's floor.
The first copy had passed over a finished message and raised the floor, but had not released the body, so it was taken for live.

**Fix.** A copy always releases what it has passed over before it raises the floor. That also serves a real second loss.
An acceptance is refused with 503 if another has closed the shard's subjects since its survey began.

**What that left.** One that began between another's closing and its reopening of the shard, and was then delayed, still closed them again, so the queues were copied twice.
Its write now also depends on the eras that the catalog had noted before its survey, and a salvage waits until the new eras are noted. So it either comes before every fresh subject, or gets 503.
`DoubleAcceptanceTest.acceptanceThatBeginsBeforeAnotherHasReopenedTheShardClosesNothingAfterIt` failed before.

**Tests.** `DoubleAcceptanceTest.ofTwoAcceptancesOfOneLossTheSlowerClosesNothing` and `SalvageTest.secondLossJustAfterTheCopyBringsBackNothingThatItPassedOver` failed before.

**Cost.** One more write for each page of the copy. A salvage can begin a second later.
