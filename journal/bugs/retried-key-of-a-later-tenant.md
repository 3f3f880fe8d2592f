# A retried `CreateKey` gets a key of a later tenant

**Open.** No fix has been tried. 0.3.0 has it.

**Found by** an independent test of recent fixes, on real processes.

**How it showed.** A `CreateKey` succeeded, and its answer was lost. The tenant was removed, and another was created with its name and a new account. The marked retry got a full key of the new tenant, and read its messages. Only the admin key can make the call.

**Cause.** `TenantActions.createKey` looks the name up in each attempt, and `ChangeAttempt.makeAnew` ignores the earlier success.

**What could be tried.** Refuse a retry whose account is not that of its call's note. A later tenant with the same account would still pass: that needs a revision in the note, as [a retried `CreateTenant`](retried-tenant-creation-gets-503.md) does.

**Test.** `TenantsTest.retriedCreationOfAKeyGivesNoneToALaterTenantOfItsName` is expected to fail. It drives the catalog, and looks the name up as the gateway does.
