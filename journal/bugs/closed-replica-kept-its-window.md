# A replica that left kept the window that it had borrowed

**Fixed** before any release had it.

**Found by** a tester (a model), from reading, and shown in simulation only. No message was at risk.

**Cause.** While a peer catches up, a replica borrows entries for its window from its node. A leader gave them back when its term ended, and so also when it was closed.
Since [the pin outlasts the term](../catching-up-under-changing-leaders.md), nothing did that at a close. A replica that left amid a peer's snapshot took its loan along, until the node's next start.
One loan can be most of what a node has. Its other groups then could not keep the log that follows a long pull, and their laggards would pull again and again.

**Fix.** A log gives its loan back when it is closed.

**Test.** `WindowLimitTest.replicaThatLeavesAmidAPeersSnapshotGivesBackWhatItBorrowed`, which failed without the fix.
