# A queue that existed was said not to

**Fixed.**

**Found by** the fault scenario `random --seed 1`, which broke `CHANGES_HOLD` once, and traced by an independent tester of routing. That this was the cause of that very run is an inference.

**Cause.** A node that was cut off still had the route of a deleted queue. Its call under that route was in doubt, so it rightly kept the call from the name's next queue.
But it gave "the queue does not exist" as the reason, of a queue that it had just found. The check was right.

**Fix.** That 503 now says that the queue may have been made again. The same answer serves [late calls](late-call-reached-next-queue.md).

**Test.** `RepeatedCallTest.aSendThatMayHaveReachedAQueueDoesNotGoOnToItsSuccessor` had looked only at the status. It now reads the message too, and failed before.

**Cost.** None.
