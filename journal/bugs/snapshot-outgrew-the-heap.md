# A snapshot on a slow disk outgrew the heap

**Fixed.**

**Found by** an independent tester of consensus. A 256 MB node returned to a backlog of 1.5 million messages, on a disk whose syncs took 100 ms. It ran out of heap 5 s after every start.

**Cause.** A snapshot's pages stay on the heap until a checkpoint is durable. They were pulled at the network's pace. The only brake needed a full disk, and looked at the log.

**Fix.** Storage says when changed pages, those being written included, exceed their share. The next chunk is then pulled only after a checkpoint.
Each group may always fill a 32nd of the share, so that busy neighbours cannot starve its snapshot. A snapshot's bodies already waited for the log.

**Test.** `SnapshotTest.pagesAreNotPulledFasterThanCheckpointsTakeThemOffTheHeap`.

**Cost.** A snapshot is no faster than the node's checkpoints.
