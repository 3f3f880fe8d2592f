# A late heartbeat undid the worker's next extension

**Fixed.**

**Found by** an independent reviewer, with boto3's headers and a node that paused for 3 s. The lease shrank, and a second worker got the job.

**Cause.** Changes were applied in their order of arrival at the shard. Only the router's own repeats were recognised, not a client's.

**Fix.** A lease keeps the call and attempt number of its last changes, four at first and [now 128](fifth-change-forgets.md). An attempt that a later one has overtaken does nothing, and gets 503.
For calls with no ID, or that are no longer kept, the router dates each change in log time. One that is over 3 s old, and arrived before the lease's last change, is refused likewise.

**Wrong guess.** That time alone would do, read from the call's deadline. A node knows an arrival only to within 2 s, and an idle router's deadline starts up to 8 s early, so plain heartbeats would have been refused.

**Tests.** `LateChangeTest.changeThatWasHeldUpDoesNotUndoOneThatCameThroughAnotherNode` failed before. `attemptThatItsRetryOrAProxysRepeatHasOvertakenDoesNotUndoTheNextChange` fails without the stamps' rule.

The simulator first recorded the new 503 as a receipt that was found void, and so failed `VALID_RECEIPT_ACCEPTED` on 4 of 400 seeds. Recording an unknown outcome instead was too weak, as an independent reviewer found. Now the checker is told nothing of such a change, so it must have done nothing, and `ChangeOrder` demands another change that may have overtaken it. The workers send stamps and late repeats.
The two that we read were changes that a fault had held for 1.1 s and 3 s. So log time can make a change look older than it is, which costs a retry.

**Later.** A change with no ID that was under 3 s old still passed for a new one. That is [another bug](held-change-with-no-id.md).

**Cost.** A changed lease's record grows by 7 bytes, and 4 for each change that is kept. A change that a failover holds for 3 s, just after another, must be retried.
