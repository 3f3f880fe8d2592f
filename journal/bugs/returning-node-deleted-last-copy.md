# A replaced node deleted the last good copy of a body on its return

**Fixed.**

**Found by** the project's own simulation, and written down as a [choice](../missing-bodies.md): to wait for a dead node would leave every other message a replica short.

**Cause.** That choice is right, but deleting the data unasked did not follow from it. A move away from a dead node skips the reading of the other copies, and nothing made up for it.

**Fix.** A node that finds that a replica has moved, and was not told that the move passed its check, keeps the replica running and offers its bodies (`RetainedReplicas`).
The shard's replicas read all of theirs, and fetch from it what they lack. It deletes its data once a majority need nothing from it. While it offers, `delete-lost` counts it as a replica.

**Test.** `MoveSafetyTest.aReplacedNodeThatReturnsPassesOnTheLastCopyBeforeItDeletesItsData`.

**Cost.** Such a node frees its disk later, by one reading of the shard, and not while the shard lacks a majority.

**The log that recovery sets aside** is [kept](old-log-deleted-for-room.md) too, while [no current replica](empty-replica-vouched-for-bodies.md) has every body. Nothing reads it, since its index is lost.
A body that only it holds has been damaged on all three replicas, and is reported as lost. We did not try to write a reader.
