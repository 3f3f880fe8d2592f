# Starting a move task needed the catalog's majority

**Fixed. Open for `ListDeadLetterSourceQueues`.**

**Found by** an independent tester of dead letters and redrives, by reading. Five real nodes, two of them killed, then showed it.

**How it showed.** Both calls got 503 after 10 s on a healthy queue, though calls on existing queues are promised to work without the catalog.

**Cause.** Both find a queue's sources by listing the tenant's queues, which only a majority can do.

**Fix.** A start still asks the catalog. If that fails or is silent for a second, and the node's copy says that the queue has a source within the key's prefix, the task starts.

**Test.** The two starts in `DeadLettersWithoutCatalogTest` failed before. Its third test shows what is open.

**Cost.** Such a start takes a second. A node that is cut off can start a task on a queue that has just lost its last source.

**What is left.** A list of sources from the copy could be wrong: a node that is cut off cannot tell whether a majority has added one. So it gets 503, as `ListQueues` does.
