# A cold copy stored its cuts in the original's backup

**Fixed.** Of two sites at the same addresses, the one that stores a cut first goes on, and the other says so.

**Found by** reading, and shown on real processes. A cold copy was tried beside its original, as the manual describes. The original took 20 messages and was lost. The restore brought back none of them, and gave no warning.

**Cause.** The backup's setting is in the catalog, so the copy had it too, and added its own cuts to the same chain. A restore takes the newest.

**Fix.** The setting lists the founders' addresses, which are what tells a copy from its original everywhere else. A cluster that has none of them stores no cut, and its status says why.

**Second fix.** That missed a copy at the same addresses in another network. So a leader also refuses a chain whose newest cut is not in its groups' logs. This was first rejected, since a copy that starts together with its original passes it, and an accepted loss fails it.
The leader now looks for a newer cut before every round, so one of the two stops within an interval. And a group that has accepted a loss abstains. A rehearsal that ran `backup start` in its original's place did the same harm through a new chain, and is refused while another site's cuts there are recent.

**Not chosen.** A copy could begin a chain of its own. But a restore would then have to choose between two, and might find only the copy's recent.

**Test.** `SiteBackupTest.aColdCopyAtOtherAddressesStoresNoCutUntilItIsToldTo` and `aColdCopyAtItsOriginalsAddressesStoresNoCutAndIsNotSaidToBeWell`, and `planted-bugs/copy-adds-cuts.patch`.

**Cost.** One `tideq backup start` after the whole cluster has moved, or has gone back to a cold copy. The backup's alert fires until then.
