# A node's death just after `shard add` can leave the new shard with no leader

**Open.** No fix was tried.

**Found by** a tester (a model), on unchanged processes of 0.4.0.

**How it shows.** `status` called two sound disks unproven in the new shard. No queue was placed there.

**Cause.** `RollbackDetector.doubtsSoFar` holds an earlier reboot against a group that did not exist then.

**A fix to try.** Record a proof once all a node's groups have been cleared.

**Test.** `AddedShardsTest.anEarlierRebootOfAllDoesNotKeepTwoNodesFromFoundingAShard`, which passes without its reboot. It is expected to fail.
