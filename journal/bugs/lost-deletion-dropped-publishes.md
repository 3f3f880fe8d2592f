# A queue whose deletion the catalog had lost missed its publishes

**Fixed.**

**Found by** an independent test of recovery.

**How it showed.** A loss of the catalog undid the deletion of a subscribed queue. The queue and its subscription were listed again, but five publishes, 40 to 50 s after `accept-loss`, were acknowledged and never arrived.

**Cause.** The entry and the topic's link named a subject that the shard had dropped, and a topic drops copies for such a subject. Only a client's own call on the queue led to a new one.

**Fix.** The search for orphans already lists every shard's subjects after such a loss. It now also finds the reverse, queues that their shard lacks, and `OrphanWatch` has them configured again. It begins within a second of the loss, and asks a silent shard again every 5 s. Until then the queue is listed but still deleted, as its owner had asked.

| Not taken | Why |
|---|---|
| Hold such copies, and hand them to the new subject | The next leader cannot tell that subject from a new queue of the same name, which must not get them. |
| Check a topic's queues when its own route is refused | A topic whose shard lost the same minutes refuses no route. |

**Test.** `InterruptedChangeTest.aQueueWhoseDeletionTheCatalogHasLostGetsPublishesThoughNobodyCallsIt`.
