# `bench --dead-letter` ended on a 503

**Fixed.**

**Found by** an independent tester of the core, once, under faults. The call was a `ChangeMessageVisibility`.

**Cause.** By reading: a release took effect, its answer was lost, and the message became a dead letter. A marked retry with a void receipt [gets 503](../../docs/apps/retries.md#refusals), every time. `bench` retried for 60 s and gave up the run.

**Fix.** It repeats a release as a new call, and takes a void receipt on such a repeat for success.

**Test.** `BenchCommandTest.releaseWhoseAnswerIsLostDoesNotEndTheRun` failed before. It runs on a fake cluster; the tester's run was not repeated.

**Cost.** The pauses between those repeats do not grow.
