# A wide move task ran on its first part only, and showed COMPLETED

**Fixed.**

**Found by** an independent tester of moves, by reading. A simulated cluster then showed it.

**Cause.** The gateway began the task on the first part, and then on the others. If it stopped in between, only a retry under a unique ID finished the job. A listing added up the parts that had the task.

**Fix.** The first part's leader repeats the start on the other parts, and keeps its own share active until they all have it. A new leader does so again.

**Test.** `WideQueueTest.taskWhoseGatewayStoppedAfterTheFirstPartDrainsThemAll` failed before.

**Cost.** One more call to each part for each task and leader. A part that begins late also moves what was sent to it meanwhile.

**Weighed.** A retry or a listing could finish the start, but neither need ever come.
