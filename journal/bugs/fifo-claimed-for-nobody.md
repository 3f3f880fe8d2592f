# A FIFO receive claimed messages for nobody

**Fixed.**

**Found by** an independent tester of the queue engine. Nine messages were in flight with no holder, and their group stood still for the whole timeout.

**Cause.** A refused late delete swaps its record. If it did so while a receive read cold bodies, the first claim lost and the others won. They were dropped from the reply, and stayed leased.

**Fix.** The state store takes puts that all win or all lose, as a new kind of write. A FIFO receive's claims use it, and so do a group's dead letters. That also covers a race that a second look at the records would miss.

**Test.** `ColdReadRacesTest.refusedDeleteLeavesNoMessageClaimedForNobody` and `deadLetterThatCameBackStaysAheadOfItsGroup` fail on the code before. `StateStoreTest.putsThatGoTogetherAllWinOrAllLose` covers the write. The tester's script and its control pass.

**Cost.** Each such put is looked up twice when it is applied; that was not timed. One lost claim makes the whole receive pick again. Older builds cannot read the new write.
