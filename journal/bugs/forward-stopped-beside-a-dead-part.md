# One dead part of a queue stopped `tideq forward`

**Fixed.** No release had it: it came with [the new leases](../leases-in-forward.md#deletes).

**Found by** a tester (a model). One of a queue's five parts lost its majority. Sixteen workers then ran no job at all in two runs of three, and 90 in each 10 s in the third. 0.4.0 ran 460.

**Cause.** A late delete stopped every worker's receives, lest its message come back. And a worker waited for ever for its own batch's calls.

**Fix.** A worker puts a late batch aside, keeps its calls going, and takes it up again once they are answered (`LateBatches`). The command remembers finished jobs until they are deleted (`FinishedJobs`). If one comes back, it is deleted with its new receipt and not posted.

The tester's case then ran 610 to 737 jobs in each 10 s (one run, on a shared machine).

The first version put a resumed batch aside again if its fresh renewal was late too. On a slow cluster no job would ever have run. A resumed batch now waits for longer than any attempt.

**Cost.** A batch that was put aside may wait for the worker's next job to end. A finished job that comes back uses up a receive. As before, another command may run it if its lease lapses.

**Tests.** `WorkerTest.otherJobsGoOnBesideADeadPartAndNoneRunsTwice`, `aFinishedJobThatComesBackIsDeletedAndItsGroupGoesOn` and `aJobRunsThoughEveryAnswerIsLate`.

**Open, with no test.** A tester (a model) cut a command off for longer than its lease while jobs finished on their last allowed receive. Its own receives then raced its late deletes, and moved 12 and 5 of 18 finished jobs to the dead-letter queue. 0.4.0 moved 6, and the code before this fix none. The fix stays, since 0.4.0 has this fault and not the one that it ends. To try: after a failed receive, hurry the late deletes before receiving again.
