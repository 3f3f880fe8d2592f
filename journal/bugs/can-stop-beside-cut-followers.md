# `can-stop` said yes though the replicas that would remain could not reach each other

**Fixed.**

**Found by** an independent tester of the fixes to `can-stop`. One node led every group that three shared, and the link between the other two was cut. After the stop all calls got 503.

**Cause.** `Survey.obstaclesToStop` took only the leader's view of each follower. Followers do not talk to each other, so nobody knew of the cut.

**Fix.** For each group that the node leads, the followers that would remain are asked to ping each other. One of them must reach a majority.

**Test.** `SurveyTest.aLeaderWhoseFollowersAreCutOffFromEachOtherCannotStop`, which failed before.

**Cost.** One more round of messages, and a new order between nodes. If the asked node reaches neither follower, the answer is no.
