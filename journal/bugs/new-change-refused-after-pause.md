# A node that had woken refused new heartbeats as late

**Fixed in part:** for every change that extends a lease, unless it may repeat an earlier one and would undo a later one. For a change that shortens a lease no fix is possible.

**Found by** an independent tester of retries. After a pause of 2 s, a node answered every new change of visibility with 503 for about a second.

**Cause.** A node that wakes cannot tell what waited in its sockets from what is new, so it dates both to before the pause. The lease had been changed since that date.

**Fix.** Age alone refuses only a change that shortens the lease. So a refusal does not let a worker's heartbeats lapse. Our first fix spared only calls with an ID that repeat the last timeout.

**What cannot be fixed.** A worker's change to 5 s waits in the paused node, and the worker gives it up and extends its lease through another. Or the worker extends first, and its change to 5 s arrives as the node wakes.
The node reads the same bytes at the same moment. To make the first lets a second worker in, so both get 503, and the retry of the second is made. `callThatWasHeldUpAndNeverRetriedDoesNotShortenTheLease` holds that. A known-bug test of the same history demanded the opposite, and is gone.

**Tests.** `LateChangeTest.heartbeatThatAWokenNodeDatesTooEarlyIsMade`, `heartbeatWithNoIdThatAWokenNodeDatesTooEarlyIsMade` and `otherTimeoutThatAWokenNodeDatesTooEarlyIsSet` failed before.
The second replaces a test that demanded the refusal. `heartbeatWithNoIdThatWasHeldUpDoesNotUndoARelease` holds what that one was for.

**Cost.** An extension that really is late, and that no retry has overtaken, extends the lease from the time when it is applied.
