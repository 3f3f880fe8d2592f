# After a loss, a wide move task starts again on the salvaged part

**Open.** Nothing is lost or doubled.

**Found by** an independent tester of recovery, in 2 of 2 runs. A slow task ran on a queue of width 2, whose second part's shard was lost and salvaged. Then 100 messages came, and the first part's leader was restarted.
The task's total rose from 207 to 439, and it moved 45 messages that had come after its start. With no restart it moved none of them.

**Cause.** Each new leader runs `OtherParts.tell` again. The salvaged part has [forgotten the task](bug-salvaged-wide-task-completed.md), so it starts it anew, up to its last message of that moment.

**Likely fix.** Skip a part whose subject is newer than the task. No fix was tried.

**Test.** `WideTaskAfterLossTest.wideTaskMovesNothingNewFromASalvagedPartAfterAChangeOfLeader` is expected to fail.
