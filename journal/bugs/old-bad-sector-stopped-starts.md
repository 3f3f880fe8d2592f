# An unreadable old segment stopped every start once the size of segments had changed

**Fixed.**

**Found by** an independent tester of the operator's tools. The segment lay far below the checkpoint. With `memoryMb` unchanged the node started.

**Cause.** A start reads the header of a segment of another size, to see whether it was cut short. Since [read errors stop a start](failed-reads-and-syncs.md), this one did too, though nothing is given up on its answer.

**Fix.** Such a segment is treated like one of the usual size, which a start does not read. The scrubber or the first reader finds the damage.

**Test.** `DamageTest.unreadableOldSegmentOfAnotherSizeStopsNoStart` failed before. The tester's script passes, with its control.

**Cost.** None.
