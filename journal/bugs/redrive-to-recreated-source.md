# A redrive said that its source did not exist

**Fixed.**

**Found by** two independent testers, who deleted a source and created it again.

**Cause.** A dead letter knew its source only by its subject. A failed task likewise knew its destination only by its subject, and so lost its `DestinationArn`.

**Fix.** A dead letter carries its source's name. If no queue has the subject, the task takes the queue that has the name. A task stores its destination's name. Keeping the names of deleted queues in the catalog instead would have cost every node's memory.

**Test.** `DeadLetterTest.aMoveTaskFindsASourceThatWasCreatedAgain` and `aFailedTaskStillNamesItsDestination` failed before. The tester's case passes.

**Cost.** Up to 81 bytes for each dead letter. Those made by 0.1.0 have no name, and need a `DestinationArn` once their source is gone. So do those whose source was deleted during their move. Names come from the leader's copy of the catalog: while that lags, the task fails as before, and can be started again.
