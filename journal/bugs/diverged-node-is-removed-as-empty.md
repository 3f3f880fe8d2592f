# `nodes drain` and `nodes remove` take a diverged node for empty

**Open.** No fix was tried.

**Found by** a tester (a model), on unchanged processes of 0.4.0.

**How it shows.** A node had the only copy of 50 acknowledged sends. Both commands exited with 0, and `status` then said "All is well". Its files stayed.

**Cause.** `NodesCommand.replicasOn` and `Roster.assign` count only placements, and a diverged replica is kept outside them.

**A fix to try.** Ask a live node what it still holds, and refuse.

**Test.** `DivergedShardTest.aNodeWithTheOnlyCopyOfASendIsNotRemoved`. A first form of it, with a rolled-back disk in place of an accepted loss, passed: in two simulated minutes the shard had not begun to leave the diverged node. That was not traced, and `status` was not read. The present form is expected to fail.
