# A held-up move task spent its count on newer messages

**Fixed.**

**Found by** an independent tester of moves, just after [a FIFO task had been made to wait](fifo-redrive-completed-early.md).

**How it showed.** Nine dead letters waited behind one in flight. One poison message of another group was redriven nine times. The task ended `COMPLETED`, 9 of 9, and the nine were still there.

**Cause.** Only a count bounded a task. On a standard queue too, newer messages stood in for those that a worker had deleted.

**Fix.** A task notes its part's last sequence number, and picks nothing later.

**Test.** `FifoQueueTest.heldUpRedriveSpendsItsCountOnNoNewerMessage` and `RedriveScopeTest.newerMessagesDoNotStandInForThoseThatWereDeleted` failed before. The tester's script and its control pass.

**Cost.** 8 bytes in a task's record (format 3). A task that an older release began has only its count.
