# A dead host's replacement, with an equal and empty disk, never got a large shard

**Fixed.**

**Found by** an independent tester of [the fix for moves that filled their targets](moves-filled-their-targets.md). One queue took 152 of 400 MiB on each of three nodes. After `join --replaces`, its shard stayed on two replicas, and `status` advised what had just been done.

**Cause.** A target needed room for twice the shard, since two moves can be planned at once. That barred a shard over half a disk before; once the reserve no longer counted as room, it barred one over 37%.

**Fix.** The planner counts the bytes of the moves that it has just planned. For a repair, the target need only keep half the room of the fullest replica that stays, which an equal disk does.

**A rule that we rejected.** Room for the shard alone would again let a rebuild take the survivors to the edge of refusing sends.

**Test.** `RoomForMovesTest.replacementWithAnEqualDiskGetsAShardThatFillsHalfOfIt`. It failed before.

**Cost.** A repair may leave its target with less room than before.

## The fullest host

**Found by** an independent tester of this fix, in 2 of 2 runs. Of five nodes with 400 MiB, one held two shards of 125 MiB, and its peers one each. It died.
Its equal took one shard, and in 60 s not the other, with 272 MiB free. That shard stayed on two replicas. With shards of 60 MiB it took both.

**Cause.** `Planner.hasRoom` takes its slack from the replicas that stay. They have the dead node's room only if all hold the same shards.

**Fix.** The slack is there so that a rebuild does not fill a shard's majority. One node that steps into another's place cannot do that, so as a last resort it needs room only for the shard.
It is known by numbers: it could take all that the old node has left without passing its share of the replicas. In a rebuild among survivors, that holds only for the last few shards.
`status` now names a shard that fits on no node, by asking the planner.

**Rules that we rejected.** `join --replaces` only drains, so to go by the name would need a new stored field. To bar only a move that lowers some shard's majority would refuse moves that are made today, as beside one larger disk.

**Tests.** `RoomForMovesTest.replacementOfTheFullestHostWithAnEqualDiskGetsAllThatItHeld` failed before, and `rebuildAfterADeathLeavesRoomForSends` now holds what `status` says. The scripts of both testers pass.

**Cost.** A replacement may be filled to the point at which tenants would be refused, as its forerunner was. A host that was past that point, or had more than its share of replicas, may need a larger successor, and `status` says so.
