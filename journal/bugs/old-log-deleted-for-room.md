# A damaged node deleted the last good copy of a body

**Fixed.**

**Found by** an independent review of the caveats, and shown in a simulated cluster.

**Cause.** A node whose pages were damaged sets its log aside, and deletes it when the refill needs the room. It took a leader in every group as proof that the others held everything. But a replica with every entry can still have a bad body, unnoticed.

**Fix.** The other replicas first read all their bodies, as they do for a move. The old log goes only while each shard has one that lacks none.
Nothing reads the old log by itself: a body that only it holds is there for a person to recover.

**Test.** `FullDisksTest.oldLogIsKeptWhileItHasTheLastGoodCopyOfABody`.

**Cost.** One reading of the peers' bodies at each start with files in `damaged/`. A refill that needs the room waits for it, and while a body is lost, for `shard delete-lost`.
