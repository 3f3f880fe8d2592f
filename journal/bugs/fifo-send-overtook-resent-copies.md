# After a loss, a FIFO send overtakes the copies that a topic sends again

**Open.** No fix has been built.

**Found by** an independent test of accepted losses. Steps 1 and 2 had come from a FIFO topic, and the survivor lacked them. Step 3 was sent while the topic's shard was down. The group was delivered as 3, 1, 2. 0.3.0 does the same.

**Cause.** `Recall.askAgain` lets sends through once any shard is silent.

**Why the small change is not enough,** from reading. FIFO sends could wait as receives do. But a shard answers `RepeatMoves` once its moves are made again, and does not look at its topics. The send would still race with the resend.

**The design that we would build.** `RepeatMoves` also hurries every lane to the recovered shard, and is answered once each has sent again what that loss took. Until then a FIFO queue that is older than the loss takes no send. That costs its senders availability while any shard is down.

**Test.** `UndoneCopiesTest.fifoSendStaysBehindTheCopiesThatAreSentAgain`, a known bug.
