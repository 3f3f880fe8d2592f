# A slow node's ejection ended at once, and barred the next

**Fixed.**

**Found by** a review of the logs of 27 machines. Nodes with syncs of 0.1 to 1 s gave up their leads and took them again 0.1 to 1.5 s later, about twenty times in five minutes. One took leads again with round trips of 55 to 94 ms.

**Cause.** An ejection is revoked if the partners come to have the node's long round trips, which shows that its leads were the trouble. "Long" meant over 10 ms, which every round trip there is. So any ejection was revoked, also one for a disk, and also while the node was still far slower than its partners. A revocation then bars an ejection for links for 300 s.

**Fix.** Only an ejection for links can be revoked, and only once the node is no slower than most partners.

**Tests.** `SlowNodeTest.nodeWhoseDiskWasSlowStaysOutAWhileThoughAllRoundTripsAreLong` and `nodeWhoseLinksAreStillFarSlowerStaysOutThoughItsPartnersHaveSlowedToo` failed before. A first form of the former passed without the fix: a disk that stays slow is ejected again in the same tick.

**Cost.** A disk that stalls for a second now keeps its node out for 5 s, and longer after a relapse, as was meant. Surveys see such an ejection, so a second one cuts the node's capacity.
