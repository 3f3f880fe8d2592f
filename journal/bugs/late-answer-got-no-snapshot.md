# A replica that answered late was never offered its snapshot

**Fixed.** It lost nothing, but left a shard on two copies for as long as traffic lasted.

**Found by** the simulator, in all of the first six seeds that had [a deep shard on short disks](../room-for-catching-up.md). It needs no short disk.

**How it showed.** A node that was 200 ms away came back after its group's window had moved past it. Its leader probed it for 120 s, and never offered a snapshot. We traced one of the six; four passed with this fix alone.

**Cause.** A leader takes a refusal only if it answers the latest probe. But a probe is never below the window's base, so under traffic each tick probed a higher index. An answer that took more than a tick, 100 ms, was always stale.

**Fix.** While probes are at the base, a refusal of an earlier one counts too. If that is a very late duplicate, the follower ignores the offer, and its next acknowledgement ends it.

**Test.** `SnapshotTest.followerThatAnswersLateGetsItsSnapshotThoughTheWindowMovesOn` failed before, in 10 seeds of 10. It costs nothing.
