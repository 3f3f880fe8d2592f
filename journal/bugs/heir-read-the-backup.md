# A tenant read the backup of the one whose account ID it had taken

**Fixed.**

**Found by** an independent test on real processes, before any release had it: remove a tenant with `--now`, create another with `--account-id`, and call `ReadQueueBackup` with its key. It got the former's messages, from a cut and from before the removal.

**Cause.** The search went by account ID and queue name. The ID is free once its tenant is destroyed, while the cuts stay for a day. `restore --at` had the same flaw: it gave the newcomer's keys to the former tenant.

**Fix.** Both compare the tenant's name too. That is the rule for policies, and lets a tenant that `catalog restore` has brought back get its messages. For a purge, the cuts on both sides are asked, since the ID may change hands between them.

**Test.** `RestoreQueueTest.aTenantThatTakesADestroyedOnesAccountReadsNothingOfIt`, and the test of keys in `SiteBackupTest`. Both fail without the comparison.

**Second fix.** A review found that this left a tenant of the same name, and one that had lived between two cuts. Names are no longer compared: [a queue belongs to a tenant's life](../ordering-purges.md#a-tenants-life). That test now takes the name too, and `QueueSearchTest` has the other case.
