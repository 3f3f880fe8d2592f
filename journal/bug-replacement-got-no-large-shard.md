# A dead host's replacement, with an equal and empty disk, never got a large shard

**Fixed in part.** A host that was fuller than its peers still cannot be replaced by its equal.

**Found by** an independent tester of [the fix for moves that filled their targets](bug-moves-filled-their-targets.md). One queue took 152 of 400 MiB on each of three nodes. After `join --replaces`, its shard stayed on two replicas, and `status` advised what had just been done.

**Cause.** A target needed room for twice the shard, since two moves can be planned at once. That barred a shard over half a disk before; once the reserve no longer counted as room, it barred one over 37%.

**Fix.** The planner counts the bytes of the moves that it has just planned. For a repair, the target need only keep half the room of the fullest replica that stays, which an equal disk does.

**A rule that we rejected.** Room for the shard alone would again let a rebuild take the survivors to the edge of refusing sends.

**Test.** `RoomForMovesTest.replacementWithAnEqualDiskGetsAShardThatFillsHalfOfIt`. It failed before.

**Cost.** A repair may leave its target with less room than before. `status` still does not say that a shard fits nowhere.

## Open: the fullest host

**Found by** an independent tester of this fix, in 2 of 2 runs. Of five nodes with 400 MiB, one held two shards of 125 MiB, and its peers one each. It died.
Its equal took one shard, and in 60 s not the other, with 272 MiB free. That shard stayed on two replicas. With shards of 60 MiB it took both.

**Cause.** `Planner.hasRoom` takes its slack from the replicas that stay. They have the dead node's room only if all hold the same shards.

**Likely fix.** Ask a named replacement only for the shard's bytes. No fix was tried.

**Test.** `RoomForMovesTest.replacementOfTheFullestHostWithAnEqualDiskGetsAllThatItHeld` is expected to fail.
