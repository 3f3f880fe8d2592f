# Starting a move task needed the catalog's majority

**Fixed** for move tasks. For `ListDeadLetterSourceQueues` it is **not a bug**.

**Found by** an independent tester of dead letters and redrives, by reading. Five real nodes, two of them killed, then showed it.

**How it showed.** Both calls got 503 after 10 s on a healthy queue, though calls on existing queues are promised to work without the catalog.

**Cause.** Both find a queue's sources by listing the tenant's queues, which only a majority can do.

**Fix.** A start still asks the catalog. If that fails or is silent for a second, and the node's copy says that the queue has a source within the key's prefix, the task starts.

**Test.** The two starts in `DeadLettersWithoutCatalogTest` failed before. Its third test holds the listing to its 503.

**Cost.** Such a start takes a second. A node that is cut off can start a task on a queue that has just lost its last source.

**The listing.** It reads other queues' settings, and an acknowledged setting holds on every node. A node sees the same whether the catalog's majority is dead, or is cut off and has added a source. So its copy's list could be wrong. It gets 503, as `ListQueues` does, and the manual says so.
