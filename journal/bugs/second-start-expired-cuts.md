# Giving the backup new keys deleted its older cuts

**Fixed.**

**Found by** a tester (a model), on real processes of 0.4.0. Cuts were kept for 720 hours. `backup start` with the same place, which the runbook advises for new keys, deleted every cut older than a day within seconds.

**Cause.** `--keep-hours` and `--every` took their defaults at each `start`.

**Fix.** An option that is not given stays as it is set, and the command prints both.

**Test.** `SiteBackupTest.aSecondStartKeepsTheOptionsAndNoDrillOrOldMasterKeysPassForTodays`.
