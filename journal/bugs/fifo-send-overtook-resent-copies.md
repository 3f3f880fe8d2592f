# After a loss, a FIFO send overtook the copies that a topic sent again

**Fixed.**

**Found by** an independent test of accepted losses. Steps 1 and 2 had come from a FIFO topic, and the survivor lacked them. Step 3 was sent while the topic's shard was down. The group was delivered as 3, 1, 2. 0.3.0 does the same.

**Cause.** The recall let sends through once any shard was silent. And a shard said that it had repeated its moves without a look at its topics, so even with all shards up a send raced with the resend.

**Fix.** `RepeatMoves` also rewinds every lane to the recovered shard, and is answered once each has sent what it had when the topic's leader heard of the loss. A new leader cannot tell which of those had arrived before, so all count. A FIFO queue takes no send while [it may be owed any](loss-beside-an-outage.md#a-target-that-cannot-take-its-messages).

A queue whose tenant is over its quota would then wait for ever: its copies are held, and it could not be purged. So it is owed only what the cursor shows as delivered, and those pass the hold.
At first only the leader's memory had that mark. An independent test restarted the leader, and ten copies came after a purge. A cursor is now saved as it was before the loss until they have gone again, which needs no new form (`CursorTest`).

**Cost.** After an accepted loss, a shard's FIFO queues take no sends while another shard is down.

**What remains,** from reading. Two sources send again side by side, so their order within one group is lost: only the lost stream had it. And to a queue on hold, copies that the topic's leader does not know as delivered come only when the hold ends.

**Test.** `UndoneCopiesTest.fifoSendStaysBehindTheCopiesThatAreSentAgain`, which failed before.
