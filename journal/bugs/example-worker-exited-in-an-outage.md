# The example worker exited in an outage

**Fixed.**

**Found by** an earlier test with a full restart, in which one of four workers exited.

**Cause.** Nothing caught a receive that had used up boto3's retries.

**Fix.** It waits a second and tries again after a lost connection, a 5xx or a limit, and does the same for its first look-up. To catch every error would have left a worker with a wrong key or queue looping for ever.

**Test.** `ExamplesTest.theWorkerGoesOnAfterReceivesThatRanOutOfRetries`, which failed before.

**Cost.** None.
