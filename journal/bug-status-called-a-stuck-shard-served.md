# `status` says that every queue is served while a shard commits nothing

**Open.**

**Found by** an independent tester of recovery, in 2 of 2 runs. One replica's disk was [exhausted](bug-exhausted-replica-left-out.md), and it lacked more than would fit. Another node crashed, and sends got 503.
After 30 s `status` still said "Every queue is still served by the others", and that one more failure would stop the shard. It also showed the full replica as cut off, though its links were sound.

**Cause.** `Diagnosis.problems` takes a shard for served if it has a leader. A leader that hears its one follower keeps leading, though it cannot feed it.

**Likely fix.** Call a shard served only if a majority of its replicas is up and takes entries. No fix was tried.

**Test.** `DiagnosisTest.aShardWhoseOnlyFollowerHasNoRoomToCatchUpIsNotCalledServed` is expected to fail. It covers only the first of those statements.
