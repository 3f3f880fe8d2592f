# Every retry of a tenant's creation got 503

**Fixed.** 0.3.0 had it.

**Found by** a run on 27 nodes, and traced by an independent test of unexplained stalls.

**How it showed.** While 60,000 queues were being set up, one node stalled, and one call then got an immediate 503 from every node for 55 s. On three nodes, a pause amid the load generator's set-up does the same. That the first case had this cause is an inference.

**Cause.** The first attempt of `CreateTenant` takes effect, and its answer is lost. A retry brings another key, so `LaneTenants.create` refuses it with `TenantExists`. `ChangeAttempt.answer` turns any refusal of a call that has succeeded into a 503, which says that no majority answered. The load generator waits for `TenantExists`.

**Fix.** There are three parts.

- A retry adds a key to the tenant that its call made, as a retried `CreateKey` does. No secret is given twice, which had been [the objection](../late-retries.md) to a success. A key is sealed for its account, and each attempt draws a new account, so the gateway asks `Tenants.createdBy` first and `LaneTenants.create` is unchanged. An attempt that races the first one's write gets 503, and the next succeeds.
- A withheld refusal is the cause of its `UNAVAILABLE`, and the 503 names it.
- The load generator repeats a creation as a new call. Where parts share a queue the tenant may be another's, and no marked retry is ever told `TenantExists`. Nodes of 0.3.0 need that too.

**The note's account is not enough,** as the first plan had it: a tenant can be removed, and created again with its name and account. So the tenant must also have a key that is no younger than the note. That also keeps a retry from giving access back after the first key was revoked.

**Limit.** After 315 s, or once that key is gone, a marked retry gets the 503 that names `TenantExists`.

**Tests.** In `TenantAdminTest`, `aRetriedCreationGetsAKeyOfTheTenantThatItMade` and `aRefusedRetryOfAChangeThatSucceededIsToldWhy` failed before, as did `BenchCommandTest.setUpOutlastsTheLostAnswerToATenantsCreation`. `TenantsTest.retriedCreationFindsItsOwnTenantAndNoLaterOne` replaces the test that was expected to fail, which called the catalog below where the fix lies.
