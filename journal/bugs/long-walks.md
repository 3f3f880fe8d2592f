# Long walks in the queue engine, and two leads apart

**Not bugs at the sizes tried.** All three were [leads](../leads.md). The first two were timed once, on three real nodes that shared eight busy cores, beside a client that sent to another queue of the same shard.

| Lead | Trial | Result |
|---|---|---|
| A raised floor walks every lease in one turn | A purge of 1.5 million messages in flight; then 500,000 FIFO groups in flight that expired over half a minute | The neighbour's slowest sends took 0.24 and 0.36 s. None of 13,056 failed. |
| `GetMessage` for an absent ID scans a dead-letter queue | 1.5 million messages | 0.32 s. It takes 50,000 a turn, so it holds nobody up. By that rate the call itself would time out past 45 million, which stays a lead. |
| With a cut link and a slow third disk, a shard's two leads stayed apart for 90 s | Twelve simulated clusters, with the leader cut from one follower and syncs of 30 ms to 1.5 s on the other | The leads never parted, and all 360 calls were served. By design a shard serves while they are apart. |

The second is a known bug. `RemovalTest.aDeadLetterIsFoundByItsIdAsSoonAtTheEndOfADeepQueueAsAtItsHead` shows that the time grows with the depth: 122 simulated ms behind 200,000 messages, and 20 at the head.
It does not show a timeout. A fix needs an index by ID in the stream, which is a new stored form, and was not built.

**Tried and undone.** The search passes a barrier after each 50,000 tags. With a barrier only at its start and at a matching tag, a letter behind 2 million messages took 22 simulated ms instead of 1,020, over links of 10 ms.
That passes the test, but only because simulated work is free. The scan still took about 135 ms of real time, so it would time out near 150 million. It moves the limit and does not remove it, and it reads a view across turns without checking it again.
