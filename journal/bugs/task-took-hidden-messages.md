# A move task took messages that were hidden at its start, and left others

**Fixed,** for tasks that begin on version 8.

**Found by** an independent test of move tasks. Five of 13 messages were in flight as a task began. Their timeouts ended, the task moved them, left visible ones, and said `COMPLETED`.

**Cause.** A task remembered how many messages to move, and not which.

**Options.**

| The task keeps | Why not |
|---|---|
| The set of hidden messages | It can hold millions, and the task's record is written at every step. |
| Only its start time, and leaves what was leased after that | A new lease erases the last. So a look at the queue with a timeout of 0 would leave ten messages behind. |
| That time, and the range of those in flight | Built first. An independent test of the fix held the first and last of 50, and looked at 40 others. The task left those, and so did worse than 0.3.0. |
| That time, and the first 128 in flight | Taken, and [since replaced](task-took-what-was-in-flight.md). |

A later one that was in flight, and is received again while the task runs, could not be told from one that was visible, and moved.

**FIFO.** A group's head can be in flight while the rest is visible. If it comes back, the task can leave the group, break its order, or take the head too. It takes the head, and the manual says so. A group with nothing of the task's stays.

**What went wrong first.** With no count to end it, a task waited for a dead letter that was not its own. `aDeadLetterThatWaitsForAnotherShardHoldsUpNoTask` caught that.

The same test found that a group with over 32 hidden messages moved, since the search could not see behind them and guessed. The task now names the message of its own that waits there.
`whatIsLookedAtBetweenTwoInFlightMovesAllTheSame` and `aLongHiddenRunOfAFifoGroupMovesOnlyAheadOfOneThatWasVisible` fail with the first fix.

**Tests.** `RedriveScopeTest.whatWasHiddenAtTheStartStaysAndTheRestMoves` and `aFifoGroupWhoseHeadWasInFlightMovesWholeAndInOrder` fail on 0.3.0. The case on real processes passes.

**Cost.** New forms of a task's share and step.
