# A node that had woken refused new heartbeats as late

**Fixed** for a call with an ID that repeats the last timeout, as heartbeats do. **Open** for any other.

**Found by** an independent tester of retries. After a pause of 2 s, a node answered every new change of visibility with 503 for about a second.

**Cause.** A node that wakes cannot tell what waited in its sockets from what is new, so it dates both to before the pause. The lease had been changed since that date.

**Fix.** A change with an ID is not refused for its age if it asks for the same timeout as the last change, since it undoes nothing. Its stamp is still checked. A stamp's number is now 0 if the request has no ID.

**Rejected.** Trusting the stamps alone for every call with an ID. A call that waited in the paused node, and that its client gave up, would then shorten a lease that was extended since. It looks the same as a new one.

**Tests.** `LateChangeTest.heartbeatThatAWokenNodeDatesTooEarlyIsMade` failed before. `otherTimeoutThatAWokenNodeDatesTooEarlyIsSet` is marked `@KnownBug`.

**Cost.** A heartbeat that really is late, and that no retry has overtaken, extends the lease from the time when it is applied.
