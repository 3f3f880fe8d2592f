# A late receive claimed for nobody after a failover

**Fixed** for failovers and restarts, by [notes in the stream](../retried-receives.md#remembering-retries), which have replaced the first fix below. Fixed for a widening too. **Open** if the queue was deleted nine times in between. Nothing is lost.

**Found by** reading, and then shown in simulation: a retry is answered, the leader dies, and the first attempt claims a job from the next. It was not shown on real processes.

**Cause.** Only the leader kept [the table of retried receives](late-receive-claimed-for-nobody.md).

**Fix.** It tells the other replicas of each retry that it notes.

**Rejected.** Writing the note to the log. Every retry of an empty poll would wait for a commit, just when a failover has made thousands of them.

**Test.** `RetriedReceiveTest.lateAttemptClaimsNothingFromTheNextLeader` failed before.

**What that missed.** A replica that was down or cut off at the retry, or had restarted since, did not know. An independent tester's recorded runs had ten such claims.
We read eight of them against their faults: four followed a restart of all nodes, and four a node's restart or isolation. Another tester showed it with a rolling restart, in 12 of 12 receives.
Now a replica swaps its list with each leader that is new to it. `lateAttemptClaimsNothingFromALeaderThatWasDownAtTheRetry` and `lateAttemptClaimsNothingAfterTheReplicasWereKilledInTurn` failed before.

**What remains.** Only a name's last eight queues are asked, so after nine deletions the job stays hidden for one timeout. That test of `ReceiveOrderTest` is expected to fail.

**Tried for a widening.** For 315 s, each receive under a unique ID first asked the first part whether it had been retried, unless that part was known to have stalled. The tester's script then passed.
But every receive then waits for the shard that the widening is meant to relieve. With the first of three parts not answering, and not yet known for it, 21 of 21 receives were held up, against 9 without the change.
We took it out, as the bug loses nothing. Handing the list of retries to the new parts would cost receives nothing, and was not built.

**Taken back in,** since a right answer comes before speed. A first attempt now asks any one former part that is not silent, and waits a second at most. Handing the notes over was not built: a part keeps them as hashes, and cannot list those of one queue.
For 315 s after a widening, each such receive takes one more call, with a barrier. That was not timed. `LateReceiveTest.aFirstAttemptClaimsNothingFromAPartThatWasAddedSinceItsRetry` failed before.
