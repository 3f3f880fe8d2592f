# On full disks, purging the largest queues freed nothing

**Fixed,** for files of which over 3% is dead.

**Found by** a tester (a model), on three real nodes of 0.4.0.

**How it showed.** 200 queues filled the disks side by side. `status` said to purge the largest, and 16 were: 29 MB of 301. Two minutes later about 1 MB of sends had been taken.

**Cause.** A file that was over 80% live was never repacked, however short the node was.

**Fix.** While tenants are refused, or are about to be, files of up to 97% are repacked too, those that free most first. They take small rounds, and wait while a peer [claims the log](../room-for-catching-up.md). An exhausted node leaves them, since its copies go to the log and would be as dense again.

**Cost.** On such a node, up to 32 bytes of copies for each that is freed, at the compactor's usual pace. Every tick now looks at the files between 80 and 97% too, which was not timed.

**Tests.** `ReclaimTest.fullDiskGetsBackATenthThatIsSpreadOverAllFilesAndThenRests` failed before. `fullDiskWithNothingDeadStopsCopying` guards against endless copies. On real nodes, half of the purged bytes were taken again within the two minutes.
