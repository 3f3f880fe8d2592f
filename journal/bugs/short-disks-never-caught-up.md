# On nearly full disks a deep replica never caught up

**Fixed,** unless the log of refused sends fills a quarter of the reserve meanwhile. It lost nothing, but left a shard on two copies for as long as traffic lasted.

**Found by** a tester (a model), on three real nodes of 0.4.0.

**How it showed.** Disks of 1,000 MB held 725, with 2.5 million messages in one shard, beside 1,500 messages of 4 KB a second. After one planned restart, the node installed 13 snapshots in 100 s, and was level only once the traffic had stopped. A node that was added for room never got the shard.

**Cause.** A short node freed every segment that a checkpoint covered, pinned or not. So the entries after a snapshot were gone before it was installed.

**Fix.** The log that a gaining replica asks for now comes before new sends. [The design](../room-for-catching-up.md) has the options, the cost and what is left.

**Tests.** `CatchUpOnShortDisksTest`: the restart and the added node fail with claims turned off. On real nodes the same restart now took one snapshot.

## The fix let one slow replica refuse sends

**Found by** a tester (a model), before the release. With 4 MB/s into one node and 10 MB/s of sends, the two healthy disks filled from 27%, and about 60% of sends got 503 for as long as the link was slow.

**Cause.** A follower asked whenever it had written something, which is not gaining, and each wish had become a claim. Refusals then held the traffic to its pace, so the state was stable.

**Fix.** Each node that keeps log judges the `Wish`. A new one is a claim, and stays one while a snapshot is fetched. After 10 s of taking entries it is a claim only if its lag in bytes fell, and otherwise a pin. A peer that took under three quarters of what was written, or has claimed for three minutes, claims nothing for ten minutes, or until it stops asking. No message changed.

**A wrong guess:** that each group could judge alone. The stream's claim ended, and 264 of 400 sends were still refused, as without the fix: the slow peer's small groups kept claiming the shared log anew. `SlowPeers` now holds the verdict for the node.

**Cost.** On disks that are short already, a replica that turns slow refuses sends until it is judged: 50 in the test, all in the first 110 jobs. A slow snapshot can refuse them for three minutes in thirteen. One that needs over three minutes on short disks ends only once traffic falls.

**Tests.** The two `SlowerThanTheTraffic` cases of `CatchUpOnShortDisksTest`. The tester's script on real nodes had no send refused, against 2,631 and 1,462.
