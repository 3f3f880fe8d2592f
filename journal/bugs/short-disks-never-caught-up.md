# On nearly full disks a deep replica never caught up

**Fixed,** unless the log of refused sends fills a quarter of the reserve meanwhile. It lost nothing, but left a shard on two copies for as long as traffic lasted.

**Found by** a tester (a model), on three real nodes of 0.4.0.

**How it showed.** Disks of 1,000 MB held 725, with 2.5 million messages in one shard, beside 1,500 messages of 4 KB a second. After one planned restart, the node installed 13 snapshots in 100 s, and was level only once the traffic had stopped. A node that was added for room never got the shard.

**Cause.** A short node freed every segment that a checkpoint covered, pinned or not. So the entries after a snapshot were gone before it was installed.

**Fix.** The log that a gaining replica asks for now comes before new sends. [The design](../room-for-catching-up.md) has the options, the cost and what is left.

**Tests.** `CatchUpOnShortDisksTest`: the restart and the added node fail with claims turned off. On real nodes the same restart now took one snapshot.
