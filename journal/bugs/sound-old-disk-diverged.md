# A node with a harmless old disk was said to have diverged

**Fixed,** for snapshots of version 8. No release had it, and nothing was lost.

**Found by** the simulator: seeds 3000681 and 7000489 on `342fae93`.

**How it showed.** A node went back to a disk from before an accepted loss, and stayed out of its groups for good, though the survivor had had all of its entries.

**Wrong guess.** That the disk really held what the loss took, so that only the simulated operator was at fault. The entries' numbers showed otherwise.

**Cause.** The leader's lineage did not reach back to that disk, and a replica that cannot tell keeps what it has.

- In the first seed, a donor told its lineage when a pull arrived, and froze the snapshot a moment later, past the first entry of its term. The follower could not place the snapshot, forgot its past, and later led.
- In the second, the leader had got its snapshot before the upgrade was finalized, when no lineage can be sent.

**Fix.** `SnapshotDonor` tells the lineage after the freeze. The second case cannot be decided, so the node must be emptied, as the manual says. The simulated operator now does that, and only in that case (`OldDisks`).

**Test.** Both seeds pass on that commit with these changes. A seed's story shifts with the code, so `DonorsLineageTest` tells the race itself. Without the fix it fails on all of its 10 seeds.
