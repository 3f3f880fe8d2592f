# `status` said that every queue was served while a shard committed nothing

**Fixed.**

**Found by** an independent tester of recovery, in 2 of 2 runs. One replica's disk was [exhausted](exhausted-replica-left-out.md), and it lacked more than would fit. Another node crashed, and sends got 503.
After 30 s `status` still said "Every queue is still served by the others", and that one more failure would stop the shard. It also showed the full replica as cut off, though its links were sound.

**Cause.** `Diagnosis` took a shard for served if it had a leader. A leader that hears its one follower keeps leading, though it cannot feed it.

**Fix.** A shard is *stalled*, a problem of its own, unless two voters of each group are up, fed by their leader, and have no stalled disk. The table shows a full replica that is left out as `(no room)`.

**The same mistake elsewhere.** The claim was also made beside a stalled disk, beside a full one that makes the shard refuse sends, and of queues that are closed after a loss. It no longer is.

**Advice for nodes that are gone.** Another tester found that after `accept-loss --gone`, `status` said to start those very nodes, and hid that a node that is down has no vote.
A node that is down and has no vote outside a move now gets other advice. The names given to `--gone` are not stored, so once such a node holds no replica the usual advice returns.

**Tests.** `DiagnosisTest.aShardWhoseOnlyFollowerHasNoRoomToCatchUpIsNotCalledServed` and `aNodeThatLostItsVoteInAnAcceptedLossIsNotSimplyToBeStarted` failed before. Both testers' scripts pass, with their controls.

**Cost.** `Status` has one more condition, `stalled`.
