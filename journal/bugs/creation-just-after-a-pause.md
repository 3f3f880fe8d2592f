# `CreateQueue` got 503 just after two nodes paused

**Not a bug.**

**Found by** an independent tester of load balancers: 6 of 7 calls that came just after two of six nodes were paused. Later ones passed.

**Why.** Two nodes take the majority of some shards. A shard that has answered within the last half second is chosen without a trial, and the creation then waits for it. A trial would only narrow that time, since a shard can fail right after it,
and a queue that was created a moment earlier is as unusable. It would cost every creation a round trip. The tester's calls were not traced.

**Test.** `ShardPickerTest.notOnThoseThatServedUntilTwoNodesPausedASecondAgo` holds the bound.
