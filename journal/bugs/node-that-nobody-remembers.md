# The catalog's loss could be accepted without a node that nobody remembered

**Fixed at a terminal.** A script that passes `--yes` is checked only if it also gives the count.

**Found by** the project's own records, as a caveat.

**Cause.** If neither the cluster file nor a running node knows of a silent node, nothing can miss it. Only the operator knows.

**Fix.** `accept-loss catalog` asks how many nodes the cluster has, or takes `--node-count`, and refuses if the catalog's copy has another number. To demand it beside `--yes` would break every script written for 0.3.0.

**Test.** `GrownClusterTest.catalogIsNotRestoredFromACopyThatLacksANodeOfTheClusterFile` gives a wrong count and the right one. The next test there gives none, and is expected to fail.
