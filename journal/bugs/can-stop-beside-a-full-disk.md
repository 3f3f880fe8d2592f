# `can-stop` allowed a stop after which every send was refused

**Fixed.**

**Found by** an independent tester of the operator's tools. Node 3 was under its reserve, and sends went on with nodes 1 and 2. `can-stop 1` exited with 0, and after that stop every send got 503.

**Cause.** A full replica keeps up until it is exhausted, and `can-stop` asked for no more.

**Fix.** It refuses if a stream has a majority with room now, and would have none. A shard that refuses sends already bars no stop, since a larger disk may need one.

**Test.** `SurveyTest.nodeMayNotStopIfSendsDependOnItsRoom` failed before. The tester's script passes, with its control.

**Cost.** A rolling upgrade waits while one disk is full.
