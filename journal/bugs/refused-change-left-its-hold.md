# A shorter retention that the catalog had no room for stopped its queue for 2.5 s

**Fixed.**

**Found by** an independent tester, by reading. A simulated cluster then showed it.

**Cause.** A shorter retention first holds its queue. If the same call also added tags or a policy that did not fit, it was refused, and left the hold for the catalog's leader to end as an abandoned one.

**Fix.** The call ends the hold before it gives that refusal, or any other that ends its call. At first only this one did. `CutOffChangeTest.aChangeThatIsRefusedAfterItsHoldLeavesItsQueueRunning` has another.

**Test.** `CatalogBudgetTest.aShorterRetentionThatIsRefusedLeavesItsQueueRunning` failed before: the next send took 2,522 ms.

**Cost.** That refusal comes a few commits later.
