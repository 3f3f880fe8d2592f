# After a step of the clocks, a retried start began a second move task

**Fixed.** No message was lost.

**Found by** an independent tester who checked recorded runs, in 2 of 2 tries. The clocks stepped 400 s forward, and a retry under a doubtful ID, 5 s after the start, moved 10 newer messages. That was on real processes, with a control that passed.

**Cause.** `Redrive.mayBeFrom` compared the leader's wall times.

**Fix.** A start's request is kept by log time, in the task's [one record](../one-record-for-a-move-task.md). Tasks that begin before the upgrade is finalized have no room for that, and still go by the wall clock.

**Test.** `RedriveScopeTest.aRetriedStartUnderADoubtfulIdTakesNoNewerMessageAfterAStepOfTheClocks` failed before.

**Cost.** None.
