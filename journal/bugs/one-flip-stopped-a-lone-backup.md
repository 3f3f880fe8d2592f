# On one node, one flipped bit stopped every cut

**Fixed.**

**Found by** a tester (a model), on 0.4.0. A waiting message was damaged on a cluster of one node, and a repack came to read it. Every cut then failed with "bodies cannot be read", and `shard delete-lost` deleted nothing.

**Cause.** Two. A body counted as lost only once some other replica had denied it, and a lone node has none. And a repack that could not read a body failed its cut, which does not need the repack.

**Fix.** With no other replica, a body is lost once a repair's pass has read it again in vain. A repack waits at a body that it cannot read, and its cut goes on.

**The same mistake, worse.** On three nodes such a body did count as lost, so the repack went on without it, and then replaced the runs that had its last good copy. The tester had suspected that. The repack now waits there too.

**Tests.** `GapTest.aLoneReplicaCallsABodyLostOnceItHasTriedAgain` and `WholeCutsTest.aRepackKeepsTheLastGoodCopyOfABodyAndStopsNoCut`.

**Cost.** Until the lost message is deleted or expires, the backup frees none of that shard's dead bodies. The alert for lost bodies fires meanwhile.
