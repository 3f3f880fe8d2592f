# A FIFO group was never delivered again after a failed redrive

**Fixed.**

**Found by** an independent test of where 0.3.0's features meet. After a redrive failed and the nodes restarted, 1,840 messages counted as visible, and every receive was empty.

**Cause.** A group remembers 32 waiting messages, and besides those all that have a record. The test for room counted both. A batch that came back left 32 records, so a view that
was built from the stores had no room for the group's oldest message, though it was one of them. A running view had met them in the other order, and was right.

**Fix.** Only older messages take a message's room (`FifoGroup.hasRoomFor`). So the oldest always fits.

**Not taken.** Passing over a message that is a member already. That mends this case, but not 32 later messages that came back from redrives by ID.

**The same mistake elsewhere.** A message that was on its way to a silent shard counted as held by a worker, and so blocked the earlier messages of its group. Only a lease does that now.

**Tests.** `FifoQueueTest.aGroupIsDeliveredAfterItsRedriveFailedAndTheNodesRestarted` and `RemovalTest.aRedriveToASilentShardHoldsUpNoEarlierMessageOfItsGroup` fail on 0.3.0, as do all 12 seeds of `FifoModelTest`. The case on real processes passes.
