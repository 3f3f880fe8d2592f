# A stalled shard fails large receives on its leader's other shards

**Open.** Nothing is lost.

**Found by** an independent tester of the core. The disks of one shard's followers stalled, while 40 workers went on asking 10 of its queues for ten messages of 100 KB.
Another tenant asked a sound shard with the same leader for one such message. Of 9 receives, all got 503, which blamed that tenant's share. With no workers on the stalled shard, all 100 were served.
One dead follower and one that syncs in 1.5 s do the same. Replies of up to 64 KiB are served.

**Cause.** `BodyMemory.largeReplies` is one pool for the node, shared by queue and not by shard. A queue is admitted before its reply is counted, so each overshoots by a whole reply until nothing is free.
A receive holds its bodies until its claim commits, and [waits up to 10 s](bug-slow-commits-failed-receives.md) for that. The build that waited 3 s was not tested.

**Likely fix.** Keep a part of the pool for each shard, as `SharedQuota` does for small replies. No fix was tried.

**Test.** `SlowShardTest.receivesOnAStalledShardLeaveRoomForLargeRepliesOfASoundOne` is expected to fail.
