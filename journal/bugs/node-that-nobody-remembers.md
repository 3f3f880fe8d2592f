# The catalog's loss could be accepted without a node that nobody remembered

**Fixed.**

**Found by** the project's own records, as a caveat.

**Cause.** If neither the cluster file nor a running node knows of a silent node, nothing can miss it. Only the operator knows.

**Fix.** `accept-loss catalog` asks how many nodes the cluster has, or takes `--node-count`, and refuses if the catalog's copy has another number.

**Undone once.** Demanding the count beside `--yes` breaks every recovery script that follows 0.3.0's manual, and its owner finds that out in a disaster. So at first it was left optional. It is now demanded: the message says what to add, which costs a minute, where going on can cost a node's data. A script that takes the count from the cluster file that lacks the node gains nothing. That node keeps its data, and [can be brought back](../../docs/operations/recovery.md#a-node-that-the-catalog-has-forgotten).

**Test.** `GrownClusterTest.catalogIsNotRestoredFromACopyThatLacksANodeOfTheClusterFile` gives a wrong count and the right one. The next test there gives none, and is refused.
