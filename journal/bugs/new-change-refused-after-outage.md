# Just after an outage, a new change of visibility was refused as late

**Fixed.**

**Found by** the simulator's `ChangeOrder`, in seed 42 of its first 1,000, as soon as that replaced [a check that had been weakened](../tests-changed-after-failing.md#the-review-of-020).
A change that was under 0.6 s old was refused as overtaken. The message's last change lay 4 s back.

**Causes.** The trace showed three.
1. The call went to a suspended node, which can only date it to the start of the suspension, 4.6 s earlier.
2. The router took that age, in real time, off the shard's log time, which had stood still in the outage. So the call seemed to have come 1.4 s before a change that really preceded it.
3. That change was of the message's *previous* lease, which the call could not undo.

**Fix.** A change's arrival and a lease's last change are both dated in the time that the nodes share, `ClusterClock.shared`, which runs on in an outage and needs no report from a leader. Only changes of the present lease count.
And age alone [refuses no extension](new-change-refused-after-pause.md).

**Tests.** `LateChangeTest.changeThatWaitedOutAnOutageIsNotDatedToBeforeAnEarlierOne` failed before. Seed 42 is back in the sweep.

**The check changed too.** It allowed a rival up to 3 s before the call, and now allows 1 s. It counts from the earliest arrival that the node can tell, since the first cause cannot be removed.
It also allows the refusal of [a change with no ID that looks like a repeat](held-change-with-no-id.md).
