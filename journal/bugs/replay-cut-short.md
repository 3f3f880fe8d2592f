# A replayed FIFO receive left out a message

**Fixed.**

**Found by** an independent tester of the queue engine, with a reply of over 4 MiB.

**Cause.** The first answer was built group by group and the replay by sequence number, so the limit on size cut it elsewhere.

**Fix.** A replay goes by the order of its claims.

**Test.** `FifoQueueTest.replayOfALargeReplyHasAllOfItInItsOrder` fails on the code before. The tester's script and its control pass.

**Cost.** A replay sorts up to ten claims.
