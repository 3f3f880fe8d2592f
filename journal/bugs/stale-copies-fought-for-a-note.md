# After a loss, a batch with several stale copies of one message never arrived

**Fixed.**

**Found by** `ChainsOfMovesTest.messageWithTwentyGapsIsInItsLastQueueAlone`, once other changes had shifted its timing so that the copies shared a batch.

**Cause.** Before an append, each message tells its stranded lease which move will bring it. Copies that lead to one gap share that lease, and all wrote it at the same revision. One won, the batch was tried again, and with three or more there was always a loser.

**Fix.** Copies with one trail take turns, before the append and after it. Other messages still go together.

**Test.** That story, which failed until then.
