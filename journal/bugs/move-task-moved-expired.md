# A move task moved expired messages

**Fixed.**

**Found by** an independent tester of moves and expiry.

**How it showed.** After a shorter retention was acknowledged, a running task moved up to 510 messages that were older. They began a new retention in the destination.

**Cause.** Every call enforces retention first. A task is no call, and left it to the sweeper. Dead letters were safe: a receive begins their moves.

**Fix.** A task enforces retention before it picks a batch, and looks again when it has read the bodies.

**Test.** `RedriveScopeTest.nothingMovesOnceAShorterRetentionHasExpiredIt` failed before. The tester's script and its control pass.

**Cost.** While a backlog expires, up to one batch a second is read again.
