# A FIFO redrive moved messages past their group's first

**Fixed.**

**Found by** an independent tester of dead letters and redrives, in 6 to 10 of 150 groups.

**Cause.** [The same race](fifo-claimed-for-nobody.md), in a task's batch. The task also counted moves that had lost, and so stopped early.

**Fix.** A batch's moves and the task's count win or lose together. Messages that come back leave the count in the write that returns them. So nothing moves after a cancellation either, and a cancelled task never ends as completed.

**Test.** `ColdReadRacesTest.refusedDeleteLetsNoRedrivenMessageOvertakeItsGroupsFirst` and `MoveTargetsTest.redriveCountsNoMessageThatCameBack` fail on the code before. The tester's script and its control pass.

**Cost.** A batch with one lost swap is read again.
