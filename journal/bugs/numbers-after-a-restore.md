# Sequence numbers can fall after a cold restore

**[A limit](../../docs/guarantees.md#where-the-promises-end),** which no node can prevent.

**Found by** the simulator, in seed 419 of `a81ad59`: see [epochs](../epochs-after-a-restore.md). The numbers stay distinct. Only their order against the forgotten ones is lost.

**With a wrong clock at a restore, no fix is possible.** Restore one copy twice, with clocks that read the same. Both runs see the same disks and the same time, so neither can know that it is the second.

**With right clocks, after an epoch under a fast one,** the counter is ahead of the clock and skips at random. We worked through two fixes on paper: an offset that is kept with each counter, and the clock plus a whole number of long periods. Both put the test's case in order, and both fail this one.

1. A copy is taken under a clock that is a week fast.
2. It is restored under a right clock, and runs for a week. Its numbers start above the copy's, and rise with the clock at each full restart.
3. The copy is restored again. The clock has now passed the copy's, so the nodes see just what they would after a short stop with right clocks.

To be above the numbers of step 2, step 3 must skip a week ahead, and so must every ordinary restart. But then the restarts of step 2 did so too, any number of times that step 3 cannot know.
No bounded counter allows for that. Numbers that stay in order need a witness outside the copy.

**Test.** `EpochTest.laterRestoreOfACounterThatIsAheadOfTheClockDiffersThoughItMayBeLower` shows it.
