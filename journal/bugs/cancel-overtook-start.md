# A cancelled wide move task went on

**Fixed.** A task has since got [one record](../one-record-for-a-move-task.md), and the tests below have gone into `WideTaskTest`, `LegacyTaskTest` and `MoveTasksTest`.

**Found by** an independent tester of moves, by reading. A simulated cluster then showed it.

**Cause.** A listing gives the handle as soon as the first part has the task. A part that got the cancellation before the start ignored it, and then began.

**Fix.** A cancellation goes to the first part first. Unless the task is unknown or completed there, each part that lacks it records it as cancelled, so the start is a repeat.

**Test.** `WideQueueTest.cancellationThatOvertakesTheStartOnOtherPartsStopsThemToo` failed before.

**Cost.** One more round trip, and a byte in the call (protocol 5). While the first part's shard is down, a cancellation stops no part. It got 503 before too.
