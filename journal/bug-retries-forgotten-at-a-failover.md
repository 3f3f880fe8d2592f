# A late receive claimed for nobody after a failover

**Fixed in part.** It is open for a replica that did not hear from its leader at the retry.

**Found by** reading, and then shown in simulation: a retry is answered, the leader dies, and the first attempt claims a job from the next. It was not shown on real processes.

**Cause.** Only the leader kept [the table of retried receives](bug-late-receive-claimed-for-nobody.md).

**Fix.** It tells the other replicas of each retry that it notes.

**Rejected.** Writing the note to the log. Every retry of an empty poll would wait for a commit, just when a failover has made thousands of them.

**Test.** `RetriedReceiveTest.lateAttemptClaimsNothingFromTheNextLeader` failed before.

**What remains.** A replica that was down or cut off at the retry, and leads when the first attempt arrives, does not know. The job then stays hidden for one timeout. `lateAttemptClaimsNothingFromALeaderThatWasDownAtTheRetry` is expected to fail.

**Cost.** A message of about 12 bytes to each other replica, for each retried receive.
