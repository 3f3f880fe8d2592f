# Accepting the catalog's loss reopened an empty one

**Fixed.**

**Found by** an independent tester of the operator's tools. A cluster had grown from three founders, which kept the catalog. They lost their disks and were started empty.
`accept-loss catalog` then restored revision 0, though the other nodes had whole copies. Those reloaded the empty catalog, and dropped the replicas of healthy shards.

**Cause.** The node that took the command checked its own copy, but the survivor chose the donor. It asked only the nodes that its copy named, which were the founders, and took 0 for "nothing newer".

**Fix.** The node that takes the command first tells the survivor of the newest copy that it can find, and of its node's address. For 15 s the survivor takes no older one.
It also asks every node that has called it, which still holds if it restarts. And it never reopens an empty catalog: it waits for a copy.
An old copy on the only running node would do nearly as much harm, so the command is refused while any node is silent and not named as gone.

**Test.** `BrokenRestorationTest.replicasThatWereAllWipedRestoreTheCatalogFromNodesThatJoined` and `anOldCopyIsNotTakenWhileMostOthersAreOutOfSight` failed before.

**Cost.** Every node must be started or named. A new order between nodes, and one more survey. If the best donor dies just then, the catalog opens 15 s later.

**What failed first.** We asked only that half of the copies be in sight. Another independent tester showed that wiped nodes borrow an old copy within seconds, so it counted three times, and queues on sound shards vanished.
No count is safe, since the one silent node can have the newest. `BorrowedCopyTest` and `anOldCopyIsNotTakenWhileTheOnlyNewerOneIsOutOfSight` failed before. Two older tests now name their dead node as gone.

**What is left.** The preview does not name the copy.
