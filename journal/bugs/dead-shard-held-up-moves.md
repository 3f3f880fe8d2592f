# Dead letters for a dead shard held up others

**Fixed.**

**Found by** an independent tester of dead letters and redrives. Other tenants' moves stalled, and a short poll of a wide queue took a second a part.

**Cause.** Each lane to the dead shard held a batch of bodies for 3 s, and together they spent the node's budget. Separately, a receive stays a second for a move that it began, and a wide queue's parts are asked in turn.

**Fix.** A lane whose target has failed asks it first, with no bodies. Batches take turns, and only half of the budget goes to those whose target has not just answered. Once a request has had its second, the remaining parts get it as *hurried*, and do not stay.

**Test.** `MoveTargetsTest.deadLettersForASilentShardTakeNoMemoryFromOthers` fails on the code before. `MoveTargetsTest.hurriedReceiveDoesNotStayForItsMove` and the gateway's `WideQueueTest.partsThatAreAskedAfterTheOvertimeAreHurried` fail with the flag ignored. Both of the tester's scripts pass, with their controls. The second still failed after the first half of the fix.

**Cost.** One more round trip for a batch after a failure, or when memory is short. A flag in the peer protocol.
