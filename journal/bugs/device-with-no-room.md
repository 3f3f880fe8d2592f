# A device with no room stalls its node

**Open.** Two fixes for the move failed, and were undone. Nothing is lost, and the node goes on when there is room.

**Found by** the fault tests: see [full disks](../full-disks.md).

**Cause.** The ballast gives room back to the file system, where a program that takes every byte gets it first.

A node can also take the last byte itself. It measures its room once a tick, so a move's bodies that come just after another program's write can overrun the ballast. It then keeps that replica until it has room.

**What a fix needs.** The log could overwrite the ballast in place. But no segment is freed without a checkpoint, and RocksDB makes new files for that, as it does at a start. So that would only put the stall off by 32 MiB.
A file system of its own for `data/` rules it out.

**Test.** `FullDeviceTest.smallRecordIsSyncedBesideAProgramThatTakesEachByteAsItIsFreed` is expected to fail.
So is `OverrunBallastTest`, for the move: the node kept its replica in 10 of 40 seeds.

| Tried for the move | Seeds of 40 that still failed | Why it was undone |
|---|--:|---|
| The log's writer looks at the device after each eighth of the ballast, which blocks no loop | 7 | Bodies that were asked for by then still come. |
| A snapshot has at most an eighth of the ballast asked for or unsynced, for each donor | 0 | The ballast then limits every rebuild. In `RepairTest.aRebuildThatOutlastsThePinnedLogEndsThoughWritesGoOn`, a replica 40 ms away did not catch up within the test's 5,000 sends. That is worse. |
