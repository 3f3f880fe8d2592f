# A purged message appeared later in its move's target

**Fixed.**

**Found by** the project's own records, as a caveat. It was thought that clients could not see it, and a simulated cluster showed that they could.

**Cause.** The target's leader had written the move, and its followers' disks stalled. The source's purge gave the move up and was answered. A barrier needs only heartbeats, so the target then counted 0, and later 1.

**Fix.** In a queue that has ever taken a move, a count, listing or empty receive first waits until the stream's log is committed as far as it goes. So the target shows the message in its first answer after the purge, or never.

**Test.** `PurgeAndMovesTest.targetThatHasTheMoveUncommittedDoesNotDenyItAfterThePurge` failed before, with each of three seeds. It was not run on real processes.

**Cost.** Those calls wait for sends that are under way on the shard, and fail while it cannot commit. While the shard's two leads are on different nodes, each is a write.

**What cannot be fixed.** Whether the message is in the target at all. With the target away, its source cannot tell a move that was committed, and delivered, from one that never arrived. Either counts as made before the purge.
For the same reason a moving message counts in its source until the answer comes: taken out sooner, it would be in neither queue. [The redrive's count](fifo-redrive-overtook.md) is now exact.
