# The copy of the catalog's first survivor looked newer than the second one's catalog

**Fixed**, for clocks that are within about 14 hours of each other.

**Found by** reading, after [the first survivor outranked the second](first-survivor-outranked-the-second.md). It was shown on simulated nodes, and not on real processes.
The first survivor made a few changes alone, and died. The loss was accepted again. When that node started all the same, its copy had a revision that the catalog had not reached, and a new queue got 503.

**Cause.** Nothing put the two survivors' revisions in order but their clocks, so it showed when the second one's was ten minutes slow. Right clocks did not help within 19 hours of a full restart:
both survivors then leapt from the same revision to beyond the time of day, and whichever had written more won.

**Fix.** The survivor leaps once more for each earlier number of a loss, from the newest known revision or the time of day, whichever is higher. A leap is worth 19 hours, of which a restart of the first survivor can use up 4.6.
The leader chooses the number, so replicas make the same of every log entry as before.

**Wrong guess.** That it took a wrong clock. The cases with right clocks first passed, because the survivor's copy had reached other nodes, and then because it had written too little.

**Test.** `GoneNodesTest.catalogsSecondSurvivorOutranksTheFirstOnesCopy` failed before in all cases but the first, which is its control.

**Cost.** The *n*th acceptance for the catalog puts its revisions up to *n* times 19 hours ahead of the clock. Until that has caught up, [a cold restore](../epochs-after-a-restore.md) skips at random.
A subject's 48 bits last for some 350 such acceptances, where they lasted for all 32,767.
