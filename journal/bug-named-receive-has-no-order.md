# With a `ReceiveRequestAttemptId`, a late first attempt claims for nobody

**Open.** No fix was tried. Nothing is lost or doubled.

**Found by** an independent tester, in a recorded run with attempts that were held back. A FIFO long poll waited in a paused node, and took a job after its retry was answered. Its group stayed hidden for a timeout.

**Cause.** A named receive has the number 0, so [the shard's order of attempts](bug-late-receive-claimed-for-nobody.md) does not apply. Passing the SDK's number on is not enough:
an application may repeat the name in a new call, which counts from 1 again. The order must be kept for each invocation ID.

**Test.** `NamedReceiveTest` is expected to fail.
