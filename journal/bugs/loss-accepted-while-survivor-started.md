# `accept-loss` kept an empty replica while the whole one was starting

**Fixed.**

**Found by** an independent tester of the fixes to recovery. Three hosts crashed and two lost their disks. The command said to start the third, and was repeated while that started.
It went on from an empty replica, and all 20,100 acknowledged messages were lost.

**Cause.** A node answers a survey once its first loop is free, while the others still replay their logs. Its report then lacks those replicas, and only a node that did not answer at all counted as silent.

**Fix.** A host counts as silent unless its report has every lost group, or it is named as gone. `can-stop` goes by the leader's view of each replica, and so does not share the mistake.

**Test.** `LossTest.lossIsNotAcceptedWhileTheSurvivorStillOpensItsReplicas`. It failed before. Simulated loops had always begun at once, so no seed could show it.

**Cost.** None.
