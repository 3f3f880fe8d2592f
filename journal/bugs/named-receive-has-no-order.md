# With a `ReceiveRequestAttemptId`, a late first attempt claimed for nobody

**Fixed** for clients with an invocation ID, and **a limit** for the others. Nothing is lost or doubled.

**Found by** an independent tester, in a recorded run with attempts that were held back. A FIFO long poll waited in a paused node, and took a job after its retry was answered. Its group stayed hidden for a timeout.

**Cause.** A named receive had the number 0, so [the shard's order of attempts](late-receive-claimed-for-nobody.md) did not apply. Passing the SDK's number on is not enough:
an application may repeat the name in a new call, which counts from 1 again.

**Fix.** A receive carries the same stamp as a change of visibility, with its invocation ID's hash, and the shard keeps the order for each call.

**Tests.** `NamedReceiveTest` failed before. `RetriedReceiveTest.lateAttemptOfANamedReceiveClaimsNothingAndANewCallWithItsNameDoes` has the shard's side.

**A needless 503.** An independent tester read that a router's repeat of a new call lost to an abandoned call with the same name that still waited: a repeat always gave way.
A receive now carries its arrival, for 8 bytes, and a repeat gives way only to a call that did not arrive before it. `ReceiveOrderTest.ofTwoCallsWithOneNameTheNewerWaitsOnWhicheverItsRouterRepeats` failed before.

**What cannot be fixed.** With no ID, or between two calls of an application, a request that the network held is the same bytes as a new call with that name. A call that repeats the name gets what it claimed. To refuse both would stop every worker that keeps its name until it has got a message. `RetriedReceiveTest.whatALateAttemptWithNoIdClaimsGoesToTheNextCallWithItsName` holds the remedy.

**Cost.** Nine bytes in a named receive's call.
