# A wide move task did not end while its first part's leader was cut off from another part

**Fixed.**

**Found by** an independent tester of moves, by reading. A simulated cluster then showed it: every message was moved, but the task stayed `RUNNING`, or `CANCELLING`, and barred the next.

**Cause.** The first part [ends no task before all parts have it](wide-move-task-half-started.md), and only its own leader's calls could show that.

**Fix.** A gateway that has seen the task on all its parts tells the first part so: in a start, a cancellation or a listing. The leader keeps that in memory. After a failover the next listing tells the new one.

**Tests.** Both of `CutOffRedriveTest` failed before.

**Cost.** Those calls make one more call to the first part while its share of a wide task is active. `ListRedrives` has 8 more bytes (peer protocol 6).
