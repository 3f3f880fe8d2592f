# A second press of Purge in the console took newer messages

**Fixed,** with four small faults of the console.

**Found by** an independent tester of the console, in a browser. A purge's answer was lost, new messages came, and Purge was pressed again in the dialog that was still open.

**Cause.** Each press drew a new invocation ID, so the node saw a new purge. Redrive had the same fault.

**Fix.** A dialog keeps the ID of each call whose outcome is unknown, and raises its attempt number. The node then says that the purge has had its effect. A new dialog is a new call.

| Small fault | Now |
|---|---|
| An open message said `Visible` after a purge | Its state has the time of the reading. |
| With two of three nodes down, no shard was "short of a replica" | A shard with a replica on a dead node counts, with a leader or without. |
| "Completed, 3 of 3 moved" while two were in flight | It says how many are still in the queue. |
| A dead letter's source had the region `console` | The source is shown by name. The console has no region to give. |

**Tests.** In `ConsoleTest`: `pressingPurgeAgainAfterALostAnswerSparesNewerMessages`, `aRedriveThatLeavesMessagesSaysSo`, and more steps in the stories of the dead letter and the dead node. All four failed before.

**What the first fix missed.** An independent tester of it broke the connection, where our test had only withheld the answer. Chromium then repeats the request by itself, still as attempt 1. The console took that refusal for a final one and forgot the ID, so the second press took 10 of 10 newer messages.
Now `PurgeQueueInProgress` keeps the ID at any attempt. The story `purgeResent` failed before. It needs a send between the two requests, since a doubtful purge of an empty queue succeeds.

**Wrong guess.** The test first expected the second press to succeed. A browser cannot name itself as a trusted SDK, so its retry gets `PurgeQueueInProgress`.

**Cost.** None.
