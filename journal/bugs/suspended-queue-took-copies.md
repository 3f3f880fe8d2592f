# A suspended tenant's queues filled from a partner's topic

**Fixed.**

**Found by** an independent test of access rules, on real processes.

**How it showed.** The partner's sends were refused. But it could subscribe another of those queues, and all that it published was stored there.

**Cause.** The owner's standing was checked only with a grant to an account, and a topic is admitted in another way.

**Fix.** `Subscribe` asks `QueueAccess` too. Copies wait in the topic, as they do for a full tenant. Dropping them would have lost acknowledged publishes.

**Test.** `SharedTopicsTest.aSuspendedPartnersQueueTakesNoCopyUntilItIsResumed` and `aSuspendedPartnersQueueCannotBeSubscribed`.

**Cost.** Waiting copies count toward the quota of the topic's owner. So unsubscribing the queue still hands them over, once: otherwise one tenant's suspension could keep another full.
