# Accepting the catalog's loss reopened an empty one

**Fixed in part.** A newer copy on a node that is down can still be passed over.

**Found by** an independent tester of the operator's tools. A cluster had grown from three founders, which kept the catalog. They lost their disks and were started empty.
`accept-loss catalog` then restored revision 0, though the other nodes had whole copies. Those reloaded the empty catalog, and dropped the replicas of healthy shards.

**Cause.** The node that took the command checked its own copy, but the survivor chose the donor. It asked only the nodes that its copy named, which were the founders, and took 0 for "nothing newer".

**Fix.** The node that takes the command first tells the survivor of the newest copy that it can find, and of its node's address. For 15 s the survivor takes no older one.
It also asks every node that has called it, which still holds if it restarts. And it never reopens an empty catalog: it waits for a copy.
An old copy on the only running node would do nearly as much harm, so the command is refused unless half of the copies that may be left are in sight.

**Test.** `BrokenRestorationTest.replicasThatWereAllWipedRestoreTheCatalogFromNodesThatJoined` and `anOldCopyIsNotTakenWhileMostOthersAreOutOfSight` failed before.

**Cost.** A new order between nodes, and one more survey. If the best donor dies just then, the catalog opens 15 s later.

**What is left.** A newer copy on one of a few nodes that are down is not waited for, and the preview does not name the copy. Start every node that you can first. `anOldCopyIsNotTakenWhileTheOnlyNewerOneIsOutOfSight` is expected to fail.
