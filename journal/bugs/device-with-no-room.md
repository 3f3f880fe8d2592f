# A device with no room stalls its node

**Fixed.** The node now works in [room that it keeps](../full-disks.md#room-that-the-node-keeps), which also lists what is left. Nothing is lost.

**Found by** the fault tests: see [full disks](../full-disks.md).

**Cause.** The ballast gives room back to the file system, where a program that takes every byte gets it first.

A node can also take the last byte itself. It measures its room once a tick, so a move's bodies that come just after another program's write can overrun the ballast. It then keeps that replica until it has room.

**Why we waited.** The log could overwrite the ballast in place. But no segment is freed without a checkpoint, and RocksDB makes new files for that, as it does at a start. The fix gives checkpoints files of their own too.

**Tests.** `FullDeviceTest.smallRecordIsSyncedBesideAProgramThatTakesEachByteAsItIsFreed`, and `OverrunBallastTest` for the move, where the node kept its replica in 10 of 40 seeds and now does in none of 100.
The spare segments take that burst, so one that is larger than they are would still stall the node.

Two earlier fixes for the move were undone.

| Tried for the move | Seeds of 40 that still failed | Why it was undone |
|---|--:|---|
| The log's writer looks at the device after each eighth of the ballast, which blocks no loop | 7 | Bodies that were asked for by then still come. |
| A snapshot has at most an eighth of the ballast asked for or unsynced, for each donor | 0 | The ballast then limits every rebuild. In `RepairTest.aRebuildThatOutlastsThePinnedLogEndsThoughWritesGoOn`, a replica 40 ms away did not catch up within the test's 5,000 sends. That is worse. |
