# One slow follower held its shards to four fifths of its own pace

**Fixed.**

**Found by** the first run of [the tail on 27 machines](../the-tail-on-27-machines.md). Within 40 s of a gather's start, on nearly empty disks, single shards made sends wait for up to 7 s, and thousands got 503. Each had a follower on a machine whose host was taking half its cores. The same showed on one machine, after a wiped node had its snapshots.

**Cause.** `CatchUpThrottle` holds new entries to 80% of what a lagging follower takes, so that it can gain on a load that saturates every replica. It asked only whether the follower took 75% of the usual rate. But clients that send at their own pace do not slow down: what is held back piles up, by a fifth to two fifths of the load each second, in front of a majority that has room.
[An earlier entry](../slow-nodes.md) had suspected this. The throttle wrote no line to the log, and now does.

**Fix.** It acts only if the group ran out of room, or its node was full, for most of the last five seconds in which nothing was held back.

**Not built.** To give the throttle up once calls have waited 250 ms would have kept that wait standing, for as long as the follower lags.

**Test.** `CatchUpTest.followerThatNearlyKeepsPaceHoldsNothingBackThatTheOthersHaveRoomFor`. Without the fix, 668 of its 6,000 writes were refused.

**Cost.** Such a follower now stays behind while it is slow, and may need a snapshot. Its shard has two current copies meanwhile, as beside a much slower one. `can-stop` and the alert for lag show that.
