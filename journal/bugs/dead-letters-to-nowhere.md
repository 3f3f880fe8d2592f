# Dead letters went to a subject that no queue had

**Fixed.**

**Found by** an independent tester of dead letters and redrives. Ten acknowledged messages of a restored queue were in no queue, with no fault.

**Cause.** A restored rule whose target is absent points at subject 0. Only a coincidence kept messages from moving there: their "refused by" was 0 too. One that another target had sent back moved, and the shard took messages for a subject that was never configured.

**Fix.** No message is exhausted while its rule points at `Part.NOWHERE`. A move to there that had already begun is sent back. A subject that is neither configured nor sealed [takes nothing](dead-letter-before-its-queue.md).

**Test.** `MoveTargetsTest.messageThatOneTargetSentBackStaysWhileItsRulePointsNowhere` and `moveToNowhereComesBack` fail on the code before. The tester's script and its control pass.

**Cost.** None. Messages that were lost this way before are not brought back.
