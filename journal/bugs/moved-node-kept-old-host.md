# After a move, discovery and new certificates named a node's old host

**Fixed.**

**Found by** an independent tester of the operator's tools, in [the fix that allowed the move](copy-reaches-original.md). `/metrics/targets` listed a joined node at its old host, so its queues raised no alerts, and `certificates issue` made its certificate for that host.

**Cause.** `movedNodes` was read only where links are dialled. Everything else took the catalog's row, and did so too for a founder that had ever been drained.

**Fix.** `Topology` puts the addresses of the node's own settings over the catalog's, for every reader. `movedNodes` therefore has the form of `founders`, with an endpoint. The manual now has the step for certificates.

**Test.** `CopiedClusterTest.aFounderThatWasOnceDrainedIsShownWhereItsSettingsPutIt` failed before. `joinedNodesThatHaveMovedReachEachOther` now checks the addresses that are shown.

**Cost.** The setting's first form, which no release had, is refused.
