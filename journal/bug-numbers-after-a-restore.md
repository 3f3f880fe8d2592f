# Sequence numbers can fall after a cold restore

**Open,** and in part impossible. No fix was built.

**Found by** the simulator, in seed 419 of `a81ad59`: see [epochs](epochs-after-a-restore.md). The numbers stay distinct. Only their order against the forgotten ones is lost.

**With a wrong clock at a restore, no fix is possible.** Restore one copy twice, with clocks that read the same. Both runs see the same disks and the same time, so neither can know that it is the second.

**With right clocks, after an epoch under a fast one,** the counter is ahead of the clock and skips at random. A fix would keep an offset with each counter, set when the clock is seen to have gone back,
and go on from the time plus that offset. It needs new replicated state in all three stores. Each such step also uses up as many numbers as the years since 2025, of 69 years' worth, so a clock that often went back would exhaust them.

**Test.** `EpochTest.laterRestoreOfACounterThatIsAheadOfTheClockGoesHigher` is expected to fail.
