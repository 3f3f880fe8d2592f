# A late receive claimed for nobody after a failover

**Fixed** for failovers and restarts, by [notes in the stream](../retried-receives.md#remembering-retries), which have replaced the first fix below. Fixed for a widening too. **Open** if its former queue cannot be asked, and its signature does not show its age. Nothing is lost.

**Found by** reading, and then shown in simulation: a retry is answered, the leader dies, and the first attempt claims a job from the next. It was not shown on real processes.

**Cause.** Only the leader kept [the table of retried receives](late-receive-claimed-for-nobody.md).

**Fix.** It tells the other replicas of each retry that it notes.

**Rejected.** Writing the note to the log. Every retry of an empty poll would wait for a commit, just when a failover has made thousands of them.

**Test.** `RetriedReceiveTest.lateAttemptClaimsNothingFromTheNextLeader` failed before.

**What that missed.** A replica that was down or cut off at the retry, or had restarted since, did not know. An independent tester's recorded runs had ten such claims.
We read eight of them against their faults: four followed a restart of all nodes, and four a node's restart or isolation. Another tester showed it with a rolling restart, in 12 of 12 receives.
Now a replica swaps its list with each leader that is new to it. `lateAttemptClaimsNothingFromALeaderThatWasDownAtTheRetry` and `lateAttemptClaimsNothingAfterTheReplicasWereKilledInTurn` failed before.

**Queues that cannot be asked.** Only a name's last eight are, and a shard that is down gives no answer. Both counted as "no retry". But a retry there came before the deletion, and its first attempt was signed earlier still. So such a receive now gets 503 if it was signed before that queue's deletion, by the rule that purges have.
In `ReceiveOrderTest`, `aReceiveFromBeforeMoreDeletionsThanAreAskedAboutIsStoppedAndANewOneIsNot` and `soIsOneWhoseFormerShardIsDown` failed before. A first draft took every refusal for silence, though a deleted queue says "no retry" by refusing the route. Those tests caught it.
The cost falls on a worker whose clock is slower than the deleter's and the node's. While the former shard is down, it gets 503 until its clock passes the deletion, for 315 s at most.
An independent test of the fix showed that this needs no fault: after nine deletions, a clock that was 60 s slow got 503 on 10 of 10 new receives. 0.3.0 serves them. It stays so: such a receive looks just like a late attempt, and the queues that could tell them apart are no longer listed. A refusal hides no message. `aNewReceiveIsServedThoughItsClockIsBehindNineDeletions` is expected to fail.

**What remains.** A receive passes that rule if its clock is ahead, or the deletion came within 2 s. `soIsOneWhoseClockIsAhead` is expected to fail. With the shard down, no node can tell it from a new receive, which must be served.
For nine deletions we tried keeping and asking a name's last 110 queues. That test passed, but two busy names then overflow their row, and new purges get 503: `LatePurgeTest.twoNamesThatAreOftenReusedRefuseNoNewPurge` failed. Each receive would also make up to 110 calls. It was taken out.
Noting retries under the queue's name would be exact. It needs a new field in each receive's frame, and was not built.

**Tried for a widening.** For 315 s, each receive under a unique ID first asked the first part whether it had been retried, unless that part was known to have stalled. The tester's script then passed.
But every receive then waits for the shard that the widening is meant to relieve. With the first of three parts not answering, and not yet known for it, 21 of 21 receives were held up, against 9 without the change.
We took it out, as the bug loses nothing. Handing the list of retries to the new parts would cost receives nothing, and was not built.

**Taken back in,** since a right answer comes before speed. A first attempt now asks any one former part that is not silent, and waits a second at most. Handing the notes over was not built: a part keeps them as hashes, and cannot list those of one queue.
For 315 s after a widening, each such receive takes one more call, with a barrier. That was not timed. `LateReceiveTest.aFirstAttemptClaimsNothingFromAPartThatWasAddedSinceItsRetry` failed before.
