# A shard with one replica raised no alert

**Fixed.**

**Found by** an independent tester of the operator's tools. After `accept-loss --gone` a shard took sends on one disk, and `tideq_group_missing_replicas` was 0.

**Cause.** The gauge counted silent and suspect voters, and the survivor was the only voter.

**Fix.** It counts the replicas that a shard should have, less its sound voters.

**Test.** `NodeMetricsTest`.

**Cost.** None.
