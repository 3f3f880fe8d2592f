# One delayed FIFO message held back every group

**Fixed.**

**Found by** an independent test of calls by ID. A message that was redriven into a queue with `DelaySeconds` counted as visible, and no receive got it for up to 15 minutes. The manual admitted the same after a delay was lowered.

**Cause.** The search for groups stops at the first delayed message, so that delayed messages cost no memory.

**Fix.** The search still stops there. A second cursor then meets only the visible messages behind it, 128 at a time. Their groups use the means by which a deep group finds its next messages, to learn whether a delayed one stands before them. One scan serves all 128.

**Not taken.** Searching on through the delayed messages. At 3,000 sends a second in groups of their own, 15 minutes would take about 500 MB (by arithmetic). Followers did search on, whenever a later message finished. They now stop too.

**What went wrong first.** The second cursor passed a message while it was in flight, and never came back when it was released. The test that was written for the bug passed. `FifoModelTest` failed 3 of 12 seeds, and passes 150 since.

**What went wrong next.** Each group that had a visible message behind its own delayed one [took memory](lowered-delay-spent-the-memory.md).

**Tests.** `FifoQueueTest.aDelayHoldsUpItsOwnGroupAlone` fails on 0.3.0. The case on real processes passes.
