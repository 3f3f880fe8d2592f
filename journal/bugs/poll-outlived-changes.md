# A long poll got 503 after 32 changes of its queue

**Fixed.**

**Found by** an independent tester of routing, who set 40 tags one by one while polls waited.

**Cause.** Each change wakes a poll with a stale route, and `Routes` allowed a call 32 routes in all, however long it was meant to wait.

**Fix.** The bound is now a rate: 32, and as many again for each second of the call. It still ends a call that spins. A burst of changes above that rate still ends a poll with 503.

**Test.** `StaleRouteTest.aLongPollOutlastsManyChangesOfItsQueue` failed before.

**Cost.** None.
