# Every retry of a tenant's creation gets 503

**Open.** No fix has been tried.

**Found by** a run on 27 nodes, and traced by an independent test of unexplained stalls.

**How it showed.** While 60,000 queues were being set up, one node stalled, and one call then got an immediate 503 from every node for 55 s. On three nodes, a pause amid the load generator's set-up does the same. That the first case had this cause is an inference.

**Cause.** The first attempt of `CreateTenant` takes effect, and its answer is lost. A retry brings another key, so `LaneTenants.create` refuses it with `TenantExists`. `ChangeAttempt.answer` turns any refusal of a call that has succeeded into a 503, which says that no majority answered. The load generator waits for `TenantExists`.

**A fix to try.** Add the retry's key to the tenant that its call made, as a retried `CreateKey` does. The note's account must show that it is still that tenant.

**Test.** `TenantsTest.retriedCreationGetsAnAnswer` is expected to fail.
