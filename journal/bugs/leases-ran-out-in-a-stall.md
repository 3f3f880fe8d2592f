# Leases ran out while a shard's disks were stalled

**Fixed.**

**Found by** ourselves, following a lead from reading. In simulation two of three disks stalled for 40 s, and a lease of 100 s lost 42 s, though no heartbeat could commit. It was not shown on real processes.

**Cause.** Log time stopped only while a group had no leader. Replicas with stalled disks still answer heartbeats, and cannot elect another, so the leader stayed and its clock ran on.

**Fix.** The state store's time also stops once its entries have waited an election timeout with none committing.

**Not for the stream or the catalog.** Their time ends the lives of moves and of catalog writes, whose senders rely on that.

**Test.** `StalledLeaseTest` failed before, for each set of disks.

**What remains.** A stall is noticed by its first write. Time before a worker's first heartbeat counts, as it would have anyway.

**Cost.** The message of a worker that has died comes back later by the length of the stall.
