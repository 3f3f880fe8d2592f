# `can-stop` and `status` called a replica up to date that was not

**Fixed.**

**Found by** an independent tester of the operator's tools. Beside a disk that had been stalled for 30 s, `can-stop` said yes, and the stop closed the shard.
With a replica cut off from its leader, `status` said that all was well.

**Cause.** Lag was judged only in entries, up to 1,000 of any age. `status` also dropped the leader's word on whether it hears a follower.

**Fix.** A leader counts how long each follower has lacked a committed entry, and after 2 s it is overdue. `can-stop` counts neither such a replica nor a node that reports a stalled disk.
`status` shows replicas that are cut off or overdue. The same mistake had a mirror image: asked through the node that was cut off, it called a live leader down. Such a node is now asked by way of one that hears it, for `accept-loss` too.

**Tests.** `SurveyTest`, and `DiagnosisTest.aReplicaThatIsCutOffOrOverdueIsAProblemHoweverSmallItsLag`.

**Cost.** With a cut link, `status` takes one more round of questions.
