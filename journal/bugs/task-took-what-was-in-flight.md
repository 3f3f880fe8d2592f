# A move task took what had been in flight, past the first 128

**Fixed,** for tasks that begin on version 8.

**Found by** an independent test of [the first fix](task-took-hidden-messages.md). Of 200 messages in flight at a task's start, 72 moved once workers had received and released them again. `QueueModelTest` met it in 2 of its first 24 seeds.

**Cause.** A new lease erases the last. So the task listed those in flight, but only 128, since its record is written at every step.

| Option | Verdict |
|---|---|
| The whole set, stored once in each part | Up to two million numbers a part, to write as the task starts and to clean up after a start that loses. Not built. |
| Each part remembers when it was last measured | A start that is refused as busy measures too, and would replace the running task's moment. Keeping several is another cap. Not built. |
| **Each record keeps its own standing** | Taken. |

**Fix.** A start is a revision and two times. A record whose lease or move began by that revision says by itself whether it was in flight. Its first change afterwards writes that answer into it.
So a part must know of the start before such a change. The first part learns it in the write that starts the task. The others are told once that write has won, and before the call is answered.
A message that is released and received again before then was visible during the call, so the task may take it.

**The same mistake elsewhere.** A visible message whose lapsed lease was renewed after the start looked as if it had been held all along, and stayed. Dead letters on their way at the start had the same cap.

**Cost.** About ten bytes in a record that had a lease before a task and changes after it. A receive or change of visibility makes one more comparison.
The start on a wide queue takes one more round to the parts that have hidden messages. If one falls silent just then, the call gets 503 though the task runs, and its retry finds the task.

**Tests.** In `RedriveScopeTest`: `allThatWasInFlightStaysThoughItIsReceivedAgain`, `whatWasVisibleMovesThoughItsLapsedLeaseIsRenewedForAWhile` and `deadLettersThatWereOnTheirWayStayWhenTheyComeBack`.
