# A retried `CreateKey` got a key of a later tenant

**Fixed** in 0.4.0, if the retry reaches a node of that release.

**Found by** an independent test of recent fixes, on real processes.

**How it showed.** A `CreateKey` succeeded, and its answer was lost. The tenant was removed, and another was created with its name and a new account. The marked retry got a full key of the new tenant, and read its messages. Only the admin key can make the call.

**Cause.** `TenantActions.createKey` looks the name up in each attempt, and `ChangeAttempt.makeAnew` ignores the earlier success.

**Fix.** A retry gets a key only beside one that its call has made: [A retry and a tenant's namesake](../namesakes.md). A request with an ID but no attempt's number had no note at all, and now has one.

**Tests.** `TenantsTest.retriedCreationOfAKeyGivesNoneToALaterTenantOfItsName` and the three after it.
