# Shards shared a small follower's room, and none got level

**Open.** A fix was built, mended one case of several, and was not kept. Nothing is lost.

**Found by** an independent test of small disks, on real processes. A node with 300 MB lacked 170 MB on each of four shards, and returned as another died. All four stayed closed until that one was back. Any one would have fitted.

**Cause.** Streams whose commits wait for a follower all feed it at once. `Replication.canBecomeLevel` weighs [what a stream lacks](exhausted-replica-left-out.md) only once the follower is exhausted, and each stream alone. By then the room is spent on four parts.

**The attempt.** A node kept a line of the streams that it leads. Where commits waited and together they owed a follower more than its room, the one that lacked least went first. The others sent no entries and offered no snapshot.

Four simulated streams each lacked 1 MB, and the follower had 2 MB free. The table counts the seeds, of four, in which none got level. A stream alone always did.

| Leaders | The other node dies | By the log, before | With the line | By snapshots, before | With the line |
|---|---|---|---|---|---|
| On one node | At the return | 4 | 0 | 4 | 3 |
| On one node | 10 s later | 0 | 0 | 2 | 2 |
| On four nodes | At the return | 1 | 1 | 0 | 0 |
| On four nodes | 10 s later | 4 | 4 | 1 | 1 |

**Why we stopped.** The line would have passed the test below and left most of the bug. By reading, it also lets one stuck stream hold up others that open today.
Only the follower sees all of its streams, so it must share out the room, also while no commit waits. For that each leader has to tell it how much it lacks, and be told to wait: two new messages.

**A wrong first test.** With the default buffers, 4 MB of each of four shards and a disk of 8 MB, one shard did get level. A stream has to lack far more than can be in flight.

**Test.** `SmallFollowerTest.oneOfFourThatCatchUpTogetherGetsLevel` is expected to fail. With one stream it passes.
