# Long polls on wide queues got a neighbour's calls refused

**Fixed.**

**Found by** an independent tester of routing. On 18 small nodes, 570 long polls on queues of 64 parts got 44% of another tenant's calls refused. With two shards, 380 did the same in another way.

**Cause.** A poll on a wide queue becomes a watch on every part, and the watches were charged to nobody. They filled the router's memory for held calls.
On a shard, each part's first watch is paid for in the catalog, but still counted in the table of open receives.

**Fix.** `WidePolls` charges a queue's watches to its owner's share of long polls, once for all the polls that share them. A queue's first waiting receive no longer counts against its shard.
Charging each poll for every part would have been simpler, but would have refused many workers on one wide queue, which is what width is for.

**Tests.** `WideQueueTest.aTenantsWatchesKeepToItsShareOfLongPollsAndAreGivenBack` in the gateway, and `StandardQueueTest.theFirstWaitingReceiveOfEachQueueLeavesItsShardsTableFree`. Both failed before.
`tooManyWaitingReceivesAreRefusedAndSendsGoOn` now has a table of two, so that the same fourth poll is refused.

**Cost.** On a node of 256 MB one tenant can wait on about 100 queues of 64 parts, and by default on 3,000. Its next poll gets 503.
