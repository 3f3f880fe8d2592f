# After a step of the clocks, a retried start began a second move task

**Open.** It was found too late for a fix to be tested, and none was tried. No message is lost.

**Found by** an independent tester who checked recorded runs, in 2 of 2 tries. The clocks stepped 400 s forward, and a retry under a doubtful ID, 5 s after the start, moved 10 newer messages. That was on real processes, with a control that passed.

**Cause,** by reading. `Redrive.mayBeFrom` compares the leader's wall times. `Redrive.isStartingAt` is given those too.

**What a fix needs.** Use log time.

**Test.** `RedriveScopeTest.aRetriedStartUnderADoubtfulIdTakesNoNewerMessageAfterAStepOfTheClocks` is expected to fail.
