# `tideq forward` ran a job twice beside a hung node

**Fixed.**

**Found by** a tester (a model). With `--visibility-seconds 15` and one node of three stopped, a second worker got a running job, and its FIFO group moved on. With the defaults a cut of 38 s did the same, where the manual allows a minute.

**Cause.** Renewals went one at a time, through the client of the receives. One that met a hung node took 19.5 s to reach another. And the first came when a third of the lease was spent.

**Fix.** A renewal that is late gets another beside it, on the next node. The default lease is 90 s, renewed each 15. See [the design](../leases-in-forward.md). A refusal that may pass (408, `OverLimit`, a proxy's 4xx) no longer ends the command, and none does while the handler works.

**Tests.** `WorkerTest.aJobStaysHiddenBesideANodeThatHangs` and `aJobStaysHiddenThroughACutOfAMinuteWheneverThatBegins`, on a simulated clock. Both of the tester's scripts pass.

**Cost.** A dead command's batch comes back after up to 90 s, not 60.
