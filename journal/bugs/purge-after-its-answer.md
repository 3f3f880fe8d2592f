# A purge took sends that followed its answer

**Fixed.**

**Found by** an independent tester who checked a record of clients' requests: 80 of 80 acknowledged sends were lost.

**Cause.** On a queue whose name had been deleted lately, a retry only looked for its mark, and was then refused, or told that the queue was empty. It left nothing behind, so its first attempt, which waited in a cut-off node, purged later.
The end of a lock-out had the same hole: a retry was refused just before it, and its first attempt came just after.

**Fix.** Every refusal is now in the stream's dedup window. It bars its call, or, for calls that share a hash, each request that had arrived by then. The first part of a wide queue judges every purge, so one bar is enough.

**Tests.** `LatePurgeTest.aRefusedRetryBarsItsFirstAttempt` failed before. `SharedKeyTest.aMarkThatWasUnderWayWhenAnotherWasRefusedDoesNotOutlastTheLockOut` fails without its rule.

**Cost.** A wide purge takes two rounds, not one. A client with no ID that keeps asking may be locked out for up to 3 s longer. Marks have a new kind in the log.
