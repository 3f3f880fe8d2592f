# A restore dropped a living partner's grant, and its table could hide that

**Fixed.** No release had either.

**Found by** an independent test of [the screening of grants](../what-a-restore-shares.md), on real processes.

**How it showed.** A queue's policy had `ArnEquals aws:SourceArn` with the topics of two partners, and one was removed before the backup. After the restore the other's publishes got 200 and reached no queue, in 3 of 3 runs.
With 62 tenants, the report's 50 rows all said that a tenant is suspended, and the remarks on grants were cut off.

**Cause.** A statement with a condition went whole, for fear that editing one could widen it. That is true only of a negated condition, and those name no grantee.
[The fix before](restore-dropped-a-living-partner.md) had mended lists of principals alone.

**Fix.** `Narrowing` takes the barred accounts out of the principals, and out of the positive condition that names them. The same loss came of a grant to any account's topics, which a new cluster always dropped. It now stays unless an active tenant matches it.
The table never cuts a remark on a restored queue, nor a remark its list of accounts, since no repeat would say them again.

**Test.** In `RestoreScreenTest`, `aGrantToTopicsLosesOnlyThoseThatAreBarred` and `aNewClusterKeepsAWildcardUnlessAnActivePartnerMatchesIt`; and `RestoreReportTest`.

**Cost.** The report has a row for each shared queue.
