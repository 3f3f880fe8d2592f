# Creations side by side passed the quota of queues

**Fixed,** once the cluster has version 8.

**Found by** an independent test of limits: 120 calls on 60 connections left 23 queues under a quota of 10.

**Cause.** Each node counted in its own copy of the catalog, and creations of different names do not conflict. An orphan's restore did not count at all.

**Fix.** The catalog's replicas already count each account's entries for its budget. A new kind of write, 9, is also held to the tenant's quota there. One that would pass it is fenced, as for the budget, so no late copy can take a place that is freed later.
Its caller looks again, and refuses. An orphan's restore now checks the quota, and its deletion is exempt.

**Rejected.** A key that every creation of a tenant writes needs no new form, but makes them go one at a time, and the losers begin again.

**Cost.** A new kind of entry in the catalog's log.

**Test.** `TenantsTest.creationsSideBySideStopAtTheQuota` and `OrphansTest.aTenantAtItsQuotaGetsNoneBackButOneCanBeDeleted`.
