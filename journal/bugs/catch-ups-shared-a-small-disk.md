# Shards shared a small follower's room, and none got level

**Fixed** from version 9, at the second attempt. Nothing was lost.

**Found by** an independent test of small disks, on real processes. A node with 300 MB lacked 170 MB on each of four shards, and returned as another died. All four stayed closed until that one was back. Any one would have fitted.

**Cause.** Streams whose commits wait for a follower all feed it at once. `Replication.canBecomeLevel` weighs [what a stream lacks](exhausted-replica-left-out.md) only once the follower is exhausted, and each stream alone. By then the room is spent on four parts.

**The first attempt.** A node kept a line of the streams that it leads. Where commits waited and together they owed a follower more than its room, the one that lacked least went first. The others sent no entries and offered no snapshot.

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

**Fix.** One new message was enough. A leader sends `Owed` to a follower that is behind, and the follower's node keeps a `CatchUpLine`: those first that commits wait for, then those that lack least.
One that does not fit beside those ahead acknowledges as a spent disk does, which its leader already knows how to wait for. The first always goes, so a stream alone fares as before.
A place lapses 600 ms after its leader's last word, and a stuck stream holds up only those that would not fit beside it.

**Test.** `SmallFollowerTest.oneOfFourThatCatchUpTogetherGetsLevel` has eight cases like the table's, with leaders on one node or two, and four seeds each. All pass. With a line that makes nobody wait, four of the cases fail.
It has not been run on real processes.

**A newcomer passed those that had begun.** An unrelated change shifted the seeds, and one failed. Two streams had been let in and had taken over half of what they lacked, but their places still had the old figures. A third, which came 17 ms later and lacked as much, sorted ahead by its number and took the rest of the room.
Now a stream that has fitted stays ahead until its leader's next word. In the case of snapshots from two leaders, with the death 10 s later, none got level in 1 of 330 seeds, both before and after the shift. With the fix at least two did in all 330.
