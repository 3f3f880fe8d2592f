# A restore said that the old site stops, and it served on

**Fixed,** for a site that reaches its store or answers the command.

**Found by** a tester (a model), on real processes of 0.4.0, with no fault. After a restore from the backup's former place, the old site served on, and a key that it had revoked worked on the new one. After a return to a cold copy the site ran in an earlier chain, which was not sealed, and both sites delivered one job.

**Cause.** A restore sealed the chosen chain and those after it in one place, and took the site to be in one of them. A chain that was left showed nothing of that.

**Fix.** A restore follows the backup to where it has moved, and seals every chain. It refuses without `--old-site-is-off` if the backup was stopped, if the trail breaks off, or if an earlier restore's site has no backup here. Then it waits until the old nodes no longer answer, and refuses if they still do after 45 s. `backup start` goes on only in the newest chain. [The options](../linking-chains.md) have an entry.

**Test.** `ChainsTest`, and in `SiteBackupTest` the tests of the former place and of the operator's word.

**Cost.** A restore waits up to one interval for a site that still runs.
