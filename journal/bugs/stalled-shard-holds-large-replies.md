# A stalled shard failed large receives on its leader's other shards

**Fixed.** Nothing was lost.

**Found by** an independent tester of the core. The disks of one shard's followers stalled, while 40 workers went on asking 10 of its queues for ten messages of 100 KB.
Another tenant asked a sound shard with the same leader for one such message. Of 9 receives, all got 503, which blamed that tenant's share. With no workers on the stalled shard, all 100 were served.

**Cause.** The memory for large replies was one pool for the node, shared by queue and not by shard. Each queue may overshoot by a reply, so ten left nothing.
A receive holds its bodies until its claim commits, and [waits up to 10 s](slow-commits-failed-receives.md) for that.

**Fix.** `LargeReplies` divides half among the shards, and lends the other half by queue.

**A wrong guess.** At first a shard's own part counted against the shared half. On a node with one shard, one queue then shut out its neighbour, which `AllowanceTest` caught.

**The same mistake elsewhere.** A batch of moves held its memory until its own shard had recorded their end. A stalled source so held up the dead letters and redrives of the node's other shards, which fits a delay of 7 s that a tester once saw.
The memory is now given back when the target answers. Small replies and open calls already had a part for each shard.

**Not the same mistake.** Beside 300 clients that sent batches of 300 KB to a stalled shard through one small node, 4 of a neighbour's 23 sends of 100 KB got 503. With no stall it was 4 of 39, and smaller sends were all served in both.
That fits the node's [memory for requests](../../docs/internals/budgets.md#memory), which refuses large ones first.

**Tests.** `SlowShardTest.receivesOnAStalledShardLeaveRoomForLargeRepliesOfASoundOne` and `moveThatAStalledShardCannotFinishHoldsUpNoMoveOfASoundOne` failed before. The tester's script passes, with its control.

**Cost.** A node whose third for large replies is under 10 MB may pass it by up to 5 MB more: by 2 MB at `memoryMb: 256`. On a larger node one shard gets little over half of it.
One reply can be larger than a shard's part, so several shards that stall at once with replies of megabytes can still fill a small node's.
