# A nearly full disk and one crash closed a stream

**Fixed.**

**Found by** an independent tester of overlapping faults. A node with 60 MB left missed 20 tiny sends, and another node was killed. Purges got 503 with no end.

**Cause.** A replica under half its reserve took no body, however little it lacked, and even when nothing could commit without it.

**Fix.** While commits wait for it, it takes entries or a snapshot's bodies down to a quarter of its reserve. If it lacks more than that, it cannot make a second copy, and the shard waits.

**The first fix spent the reserve in vain.** An independent tester found that deep shards took all of it at one restart, and were still behind. Small shards then closed at the next crash.
Now a replica is fed so only if all that it lacks fits. Several shards that each fit can still [add up to more](catch-ups-shared-a-small-disk.md). `anExhaustedReplicaSpendsNothingOnMoreThanItCanHold` failed before.

**Test.** `StreamWritesTest.anExhaustedReplicaTakesTheLittleThatItLacksOnceNothingCommitsWithoutIt`.

**Cost.** Such a node can be left with a quarter of its reserve, where it had half. An acknowledgement from such a node has two more numbers.
