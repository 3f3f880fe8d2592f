# A former place never heard that the backup had moved

**Open.**

**Found by** a review of [the links between chains](../linking-chains.md#left). If the site is then lost, a restore from the former place gives its old cut with no warning.

**Cause.** `Farewell` keeps its task only in the memory of the node that stored the cuts.

**Fix.** Keeping former places in the setting was weighed and not built: it would keep keys that the operator meant to retire.

**Test.** `BackupFaultsTest.aFormerPlaceHearsOfTheMoveThoughItsWriterRestarts`, marked `@KnownBug`.
