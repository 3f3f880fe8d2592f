# A full survivor's recovery logged "found no copy"

**No message is lost.**

**Found by** [an independent test of recovery](../breaking-the-recovery.md), in 12 runs. Nothing was missing, and the cause was a guess.

**Cause.** An exhausted replica drops the bodies that its leader's snapshot shows as released, though it has no room to load that snapshot. So its index still lists them. If it then survives alone, the new replicas ask for those bodies, and nobody has them.
A leader releases only what has ended or settled elsewhere, so none of them was needed.

If the survivor's state store has the deletes, the messages are released and the gaps close. If it missed those too, they count as visible and cannot be read, until `shard delete-lost` ends them again.

**Test.** `PrunedSurvivorTest` has both cases. In the second, exactly the 40 deleted bodies of 100 are missing. In both, the other 60 are delivered.
