# `PurgeQueueInProgress`, though nothing was purged

**Fixed.**

**Found by** an independent test of retries. A queue was created again, a purge's first attempt met a dead node, and its retry got that final error. Every message was still delivered.

**Cause.** Soon after a deletion, any numbered retry counted as "may have purged the former queue", though that queue could have been asked.
And every "may have" was answered with an error that means "has". A bar, a forgotten note and a record of over five minutes all did the same.

**Fix.** The former queues are asked, and give a `Trace`: found, absent or unknown. If it is absent the purge is made. `PurgeQueueInProgress` now needs a mark that was found, and the rest get 503.

**Cost.** Some purges get 503 in place of that error: a retry after five minutes, since a record does not say whether its purge was made or barred, and one with no ID soon after its queue was created again.

**Tests.** `RetriedPurgeTest.aRetriedPurgeThatNoDeletedQueueHasHadIsMade` and `aPurgeThatMayHaveBeenMeantForADeletedQueueSparesItsSuccessor` failed before. The second used to demand the wrong answer.
