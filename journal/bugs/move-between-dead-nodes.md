# A move between two dead nodes never ended

**Fixed.**

**Found by** an independent tester of the operator's tools. A dead node's replacement died just after it had caught up. The shard stayed at two replicas beside an idle spare, and neither node could be removed.

**Cause.** The old voter leaves only as its successor gets a vote. The planner turned such a move round only if the old node was up, and repaired no shard that was moving.

**Fix.** When both are gone and a third node fits, the planner begins a move to that one, and the old node is removed as a stray.
The tester suggested swapping the two back. That would stick in the same way if one of the shard's two groups had already exchanged them.

**Tests.** `MoveSafetyTest.aMoveWhoseNewNodeDiesAfterItsOldOneGoesOnToAThird` and `PlannerTest.moveBetweenTwoDeadNodesGoesOnToAThirdButWaitsWithoutOne`.

**Cost.** Until the third node has caught up the shard may have two voters, so the old node would not help by returning just then.
