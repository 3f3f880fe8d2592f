# A nearly full disk and one crash closed a stream

**Fixed.**

**Found by** an independent tester of overlapping faults. A node with 60 MB left missed 20 tiny sends, and another node was killed. Purges got 503 with no end.

**Cause.** A replica under half its reserve took no body, however little it lacked, and even when nothing could commit without it.

**Fix.** While commits wait for it, it takes entries or a snapshot's bodies down to a quarter of its reserve. If it lacks more than that, it cannot make a second copy, and the shard waits.

**Test.** `StreamWritesTest.anExhaustedReplicaTakesTheLittleThatItLacksOnceNothingCommitsWithoutIt`.

**Cost.** Such a node can be left with a quarter of its reserve, where it had half. An acknowledgement is a byte longer.
