# A send that reused a dedup ID just after five minutes was dropped

**Narrowed** from 15 s to between 1 and 9 s. An outage still lengthens the window, since log time stands still in it.

**Found by** a review of the manual, which called it a limit.

**Cause.** A key is kept for 315 s, since a resend that arrives in its last second may take 15 s to be applied. But it was matched for all that time, also by calls that came later.

**Fix.** From format 8 such an append says when its call arrived, which the leader reckons from its deadline. An entry counts only if it was under 300 s old by then. Of two that count, the older answers, so a slow resend keeps its ID.
The arrival errs early, by a second and the age of the leader's last report, which is the side that makes no duplicate.

**Wrong guess.** That the report would be fresh. A quiet node uses one for up to 8 s: on real processes, an ID that was resent at 298 s was still merged at 305 s. To end that, a send's frame would have to carry its arrival.

**A first draft** logged how long the call had waited. An entry can be stamped later than it is encoded, and that would have erred late.

**Cost.** Up to 3 bytes in the log for each send with a dedup ID, or with no numbered attempt.

**Test.** `SharedKeyTest.aDedupIdCountsForTheCallsThatArriveWithinFiveMinutesHoweverLongTheyThenTake` failed before.
