# A rotation took the master key in use off every node

**Fixed.**

**Found by** an independent test of the operator's tools. A second operator had `cluster.json` and no `master-keys`, and followed the manual. Every command succeeded, and earlier messages gave `KmsNotFound`.

**Cause.** `new-key` took a missing or stale file for whole, and the manual then has that file copied over the nodes' own.

**Fix.** `new-key` asks the cluster, and refuses a file that lacks any key which a node holds.
We did not have a node keep a key that its file has lost. That would hide the loss until its next restart, when it may be too late to find the key.

**Test.** `RotationTest.noMasterKeyIsAddedToAFileThatLacksOneOfTheClusters`, which failed before.

**Cost.** `new-key` needs a running node and the admin key.
