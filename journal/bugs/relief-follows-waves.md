# Short backlogs kept replicas moving between half-empty disks

**Open.** [Relief of disks](../disks-that-fill-together.md) brought it, and stays, since full disks were worse.

**Found by** a tester (a model). Six disks of 300 MB were a third full. One queue after another gathered 12% of a disk in 30 s, and was purged. Eleven such waves moved 72 replicas and five moved 34, where 0.4.0 moved none in five. One shard moved seven times in 67 s. Ten waves of 4% moved four. Nothing was lost, and no shard had under three voters.

**Cause,** by reading. `Growth` takes a rise of 30 s to go on for 300 more, and `DiskRelief` acts on that with no rest between trades.

**To try.** Foresee nothing until a rise has lasted a minute, and leave a traded shard alone for some minutes. The first makes moves later and so larger, and needs the gather on 27 machines again.

**Test.** `GrowthTest.aWaveOfHalfAMinuteIsNotTakenToGrowTenfold` shows the projection, and not the trades.
