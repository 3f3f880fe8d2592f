# `can-stop` says yes though the replicas that would remain cannot reach each other

**Open.** No fix was tried. Nothing is lost, and the shard serves again when the node or the link is back.

**Found by** an independent tester of the fixes to `can-stop`. One node led every group that three shared, and the link between the other two was cut. After the stop all calls got 503.

**Cause.** `Survey.obstaclesToStop` takes only the leader's view of each follower. Followers do not talk to each other, so nobody knows of the cut. A fix needs each to probe the others when asked.

**Test.** `SurveyTest.aLeaderWhoseFollowersAreCutOffFromEachOtherCannotStop` is expected to fail.
