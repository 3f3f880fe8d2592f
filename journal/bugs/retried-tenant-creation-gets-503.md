# Every retry of a tenant's creation got 503

**Fixed** in 0.4.0: under a unique ID the retry gets another key of its tenant, by [the design that tells namesakes apart](../namesakes.md). Under a doubtful ID it may be another process's call, and 503 stays the answer. The rest is the first, partial fix.

**Found by** a run on 27 nodes, and traced by an independent test of unexplained stalls.

**How it showed.** While 60,000 queues were being set up, one node stalled, and one call then got an immediate 503 from every node for 55 s. On three nodes, a pause amid the load generator's set-up does the same. That the first case had this cause is an inference.

**Cause.** The first attempt of `CreateTenant` takes effect, and its answer is lost. A retry brings another key, so `LaneTenants.create` refuses it with `TenantExists`. `ChangeAttempt.answer` turns any refusal of a call that has succeeded into a 503, which says that no majority answered. The load generator waits for `TenantExists`.

**Fix.**

- A withheld refusal is the cause of its `UNAVAILABLE`, and the 503 names it.
- The load generator repeats a creation as a new call. Where parts share a queue the tenant may be another's, and no marked retry is ever told `TenantExists`. Nodes of 0.3.0 need that too.

**Built and undone:** a retry added a key to the tenant that its call had made, as a retried `CreateKey` does. A tenant can be removed, and created again with its name and account, so it also had to have a key that was no younger than the call's note.
An independent test of that fix got a full key of a later tenant, and read its messages: in 6 of 6 runs with one node's clock 5 s ahead, and in 10 of 10 if both creations fell in one second. A repeat also got a key after the first had been rotated away.
Revisions would tell the tenants apart exactly, but a call's note stores none. A 503 is the lesser harm.

**Tests.** `TenantAdminTest.aRefusedRetryOfAChangeThatSucceededIsToldWhy` and `BenchCommandTest.setUpOutlastsTheLostAnswerToATenantsCreation` failed before. `TenantAdminTest.aRetriedCreationGetsAKeyOfItsTenantAndNoneOfALaterOne` tests the later fix.
