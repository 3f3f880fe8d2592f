# A move task took messages that were hidden at its start, and left others

**Fixed,** for tasks that begin on version 8.

**Found by** an independent test of move tasks. Five of 13 messages were in flight as a task began. Their timeouts ended, the task moved them, left visible ones, and said `COMPLETED`.

**Cause.** A task remembered how many messages to move, and not which.

**Options.**

| The task keeps | Why not |
|---|---|
| The set of hidden messages | It can hold millions, and the task's record is written at every step. |
| Only its start time, and leaves what was leased after that | A new lease erases the last. So a look at the queue with a timeout of 0 would leave ten messages behind. |
| That time, and the range of those in flight | Taken. It is four numbers, and none if nothing was hidden. |

A message that lay between two in flight, and is received while the task runs, cannot be told from them. It stays.

**FIFO.** A group's head can be in flight while the rest is visible. If it comes back, the task can leave the group, break its order, or take the head too. It takes the head, and the manual says so. A group with nothing of the task's stays.

**What went wrong first.** With no count to end it, a task waited for a dead letter that was not its own. `aDeadLetterThatWaitsForAnotherShardHoldsUpNoTask` caught that.

**Tests.** `RedriveScopeTest.whatWasHiddenAtTheStartStaysAndTheRestMoves` and `aFifoGroupWhoseHeadWasInFlightMovesWholeAndInOrder` fail on 0.3.0. The case on real processes passes.

**Cost.** New forms of a task's share and step.
