# Idle FIFO queues kept their search tables

**Fixed**, at the second attempt. It came with [the fix for a lowered delay](lowered-delay-spent-the-memory.md), and no release had it.

**Found by** an independent test of that fix. On a node of 256 MB, 48 queues each had one delayed message ahead of 4,200 free groups, and each got one receive.
Six answered with nothing. With none in flight, 6.5 of 8.4 MB stayed charged, and a delayed send to another queue got `OverLimit`.

**Cause.** A receive that was satisfied amid a stretch left the stretch's table for the next, which might never come. The bound of a 64th of the memory held for each queue, not for their sum.

**Fix.** The sweeper frees a table that has not been used for a second. A table also has no more groups than there are tags to read before its stretch (or 128), since all it saves is reading those again.
The same queues now hold 1.2 MB.

**Not taken.** Freeing the table after every receive would read all delayed messages again for every 128 groups, as before the earlier fix.

**Cost.** A queue that takes over a second for 128 groups does read those tags again for each 128.

**What remains.** By reading, dozens of queues that each have thousands of delayed messages, and are all searched in one second, can spend the share until the sweeper comes.
A search that ends with no write may keep its table until the sweeper's next visit, at the latest when a delay ends.

**Test.** `QueueMemoryTest.idleFifoQueuesBehindADelayLeaveTheirTenantItsMemory`. Before the fix both cases got an empty receive.

**What went wrong next.** A second test used 300 queues, each with one delayed message ahead of 130 groups. A search meets 128 groups whatever the receive wants, and those stay, at 25 KB a queue. At 256 MB, 53 receives were then empty, and a standard queue got `OverLimit`.
In 0.3.0 all 300 are empty, but the other queue is served.

**Second fix.** [A new search](../sifting-behind-delays.md) replaces all of the above. It meets only the groups that a receive wants, and no table waits for a receive.

**The same mistake elsewhere.** With no delay at all, a receive of ten looks past 128 other groups for more of its first, and those stayed too. It now does that only while its tenant has plenty of memory.

**Tests.** `QueueMemoryTest.soDoHundredsOfThem` and `longSearchesOfManyQueuesAtOnceAllEndAndLeaveTheirTenantItsMemory`.
