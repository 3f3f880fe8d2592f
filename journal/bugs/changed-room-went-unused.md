# Sends stayed refused after a limit was lowered, or a device enlarged

**Fixed.**

**Found by** an independent tester of the operator's tools.

| How it showed | Cause | Fix |
|---|---|---|
| `maxDiskMb` was set to 120 on nodes that held 150 MB. A purge left 30 MB live, freed nothing, and all sends got 503. | Survivors are copied only into half of the room, and there was less than none. | A node that starts exhausted copies into its device's room, until it is no longer full. |
| Found in a review of the test: with half the data live, the node stayed full, and copied 3.5 MB to keep 0.27. | Segments went by fewest survivors. The new small ones that copies had just filled came first in every round, ahead of the old half-dead ones. | They go by the bytes that they free. One that does not fit is passed over. |
| An independent tester of that fix set a limit that left over half of the reserve, and a purge again freed nothing. | The node was not exhausted, and the survivors of an old, large segment never fitted. | A full node copies such a segment into its device's room. `nodeWhoseOldSegmentsDoNotFitItsReserveGetsRoomBack` failed before. |
| The same mistake: old segments can have more survivors than a new one holds. | A round took at most one new segment's worth, and so none of those. | Its first segment need only fit the room. |
| By reading: a file system is enlarged while it is mounted, and the node stays full until a restart. | Its size at the start was kept as a limit. | That limit follows it up. |

**Tests.** `ReclaimTest.nodeThatStartsPastALoweredLimitGetsRoomBack` and `deviceThatIsEnlargedUnderARunningNodeGivesItRoom` failed before. The tester's script for the limit passes, with its control.
The enlarged device was shown only on a simulated disk, since a mounted file system could not be enlarged on our machine.

**Cost.** Such a node can pass `maxDiskMb` by what it copies between two checkpoints. After a device is enlarged, the reserve and the segments keep their sizes until the next start.

**A limit that left a node short, but not full.** The next tester lowered the limit to just over the reserve. The node refused its largest tenant, so it never became full, and only a full node copied old large segments. A short one now does too.
`ReclaimTest.soDoesOneThatIsOnlyShortOfRoom` failed before. Its first two versions also failed with the fix, on figures that we had guessed. The third passed without it: a node counts its open segment only after a moment, and was full by then.
