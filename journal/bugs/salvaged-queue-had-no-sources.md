# Just after a salvage, a dead-letter queue had no sources

**Fixed.**

**Found by** an independent tester of our fixes. For 0.6 to 0.8 s, `ListDeadLetterSourceQueues` gave nothing, and `StartMessageMoveTask` a final 400.

**Cause.** Sources were matched by their target's subject. A salvage changes that, and the sources' rules follow in later writes. A wide source with a part down could take any time.

**Fix.** They are matched by name, as the catalog does when it redirects them.

**Test.** `MoveTasksTest.aSourceCountsBeforeItsRuleHasLearntOfItsTargetsNewSubject` failed before.

**Cost.** None.
