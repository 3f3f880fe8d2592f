# A restore into a new cluster lost every grant

**Fixed.**

**Found by** an independent test of restores, on real processes.

**How it showed.** 0.3.0's documented command exited with 0 and partners were refused. A repeat with `--keep-grants` mended nothing.

**Cause.** [Leaving grants out](../what-a-restore-shares.md) was the default everywhere, even where no partner could use one before the operator had looked.

**Fix.** With `--founding`, a grant stays unless its partner is already active, and the report names it. Letting a repeat add grants was rejected at first, and [done later](repeated-restore-kept-no-grants.md).

**Test.** `RestoredGrantsTest.aNewClusterKeepsGrantsToPartnersThatAreStillSuspended`.

**Cost.** Resuming a partner there revives a grant that was withdrawn after the backup, as it does a revoked key. Grants to active partners still need `--keep-grants`, and 0.3.0's own command keeps none through a newer node.
