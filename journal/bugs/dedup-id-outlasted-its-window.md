# A send that reused a dedup ID just after five minutes was dropped

**Fixed** by [two ages for a dedup ID](../two-ages-for-a-dedup-id.md). An earlier fix, described here, narrowed the 15 s to between 1 and 9 s, and was taken out.

**Found by** a review of the manual, which called it a limit.

**Cause.** A key is kept for 315 s, since a resend that arrives in its last second may take 15 s to be applied. But it was matched for all that time, also by calls that came later.

**Tried.** Such an append says when its call arrived, which the leader reckons from its deadline. An entry counts only if it was under 300 s old by then. Of two that count, the older answers, so a slow resend keeps its ID.
The arrival errs early, by a second and the age of the leader's last report, which is the side that makes no duplicate.

**Wrong guess.** That the report would be fresh. A quiet node uses one for up to 8 s: on real processes, an ID that was resent at 298 s was still merged at 305 s. To end that, a send's frame would have to carry its arrival.

**A first draft** logged how long the call had waited. An entry can be stamped later than it is encoded, and that would have erred late.

**Taken out.** It added up to 3 bytes to those entries, and with it `BalancingTest.tradesFollowAGrowthWithoutARest` failed on seed 86, which took 71 s. That was not traced. The entries may only have shifted the run's timing, and then the balancer has a rare delay that is still there.

**Test.** `SharedKeyTest.aDedupIdCountsForTheCallsThatArriveWithinFiveMinutesHoweverLongTheyThenTake`.
