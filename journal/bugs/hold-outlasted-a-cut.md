# A hold stopped a queue and its workers for as long as a link was cut

**Fixed.**

**Found by** an independent tester of the core. Only the catalog's leader was cut from a queue's shard, and a shorter retention that was sent to it got 503.
Sends and heartbeats then got 503 on every node until the cut was mended, and a job went to a second worker.

**Cause.** It came with [holds](cut-off-deletion.md). Only the leader ends one, and it first waited for the shard, so as not to overtake a caller that did the same.
A hold also stopped every call, though only new messages are in danger.

**Fix.** The leader ends a hold without asking the shard. A slow caller's retry now gets the time that it needs in another way. Receives, deletes and changes of visibility use the held version as their route,
so workers also go on while the catalog has no majority.

**Test.** `CutOffChangeTest.aHoldEndsThoughTheCatalogsLeaderCannotReachItsShard` and `workersGoOnWhileTheirQueueIsHeld`. Both failed before.

**Cost.** A deletion whose shard takes over 2 s to answer must hold its queue a second time. Each retry through the node that is cut off stops sends for up to 11 s more.
