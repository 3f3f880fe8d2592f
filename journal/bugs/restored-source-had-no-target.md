# A message was delivered past `maxReceiveCount` while its queue was restored

**Fixed.**

**Found by** an independent test of backups, with a worker that received and released at once.

**Cause.** A restored source pointed nowhere until a second change, and its shard took that for a deleted dead-letter queue. The same held for every source while its dead-letter queue was created again.

**Fix.** [The shard asks the catalog](../links-between-queues.md#dead-letters) before such a delivery.

**Cost.** Those deliveries need the catalog.

**Test.** `InterruptedChangeTest`, with `RESTORE_SOURCE`, and `DeadLetterLinkTest.withNoDeadLetterQueueAndNoCatalogOnlyExhaustedMessagesWait`. Both also caught a first draft that set a message aside without reserving it.
