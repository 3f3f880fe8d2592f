# `accept-loss` could go on from a replica that had been replaced

**Fixed.**

**Found by** an independent tester of the operator's tools, by reading. We then showed it on simulated nodes, and did not try it on real processes.

**Cause.** The asked node looked for the replicas where its own copy of the catalog had them. One that was replaced while it was down, and returned to a catalog with no majority, found its own old replica and kept that.
The window is short, since such a node soon borrows a newer copy. Our first test waited 5 s, and so did not show the bug.

**Fix.** For a shard, the placement is confirmed by the catalog first. For the catalog, it is compared with that of the newest copy on any node that answers. A node that is out of date refuses, and names the nodes to ask.

**Test.** `LossTest.nodeThatWasReplacedAndMissedItAcceptsNoLossOfTheCatalog`.

**Cost.** One more survey. Without the catalog, a shard's preview gets 503, as its acceptance always did.
