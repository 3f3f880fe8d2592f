# The catalog's loss could be accepted without a node that nobody remembered

**Fixed** in the command. A program that calls `AcceptLoss` itself must compare `ListNodes` with its own count.

**Found by** the project's own records, as a caveat.

**Cause.** If neither the cluster file nor a running node knows of a silent node, nothing can miss it. Only the operator knows.

**Fix.** `accept-loss catalog` asks how many nodes the cluster has, or takes `--node-count`, and refuses if the catalog's copy has another number. It also refuses if it has no count.

**Cost.** A script for 0.3.0 that passes `--yes` now stops, with nothing changed, and is told to add the count. We had at first spared those, and left them unchecked.

**Test.** `GrownClusterTest.catalogIsNotRestoredFromACopyThatLacksANodeOfTheClusterFile` gives a wrong count and the right one. The next test there gives none.
