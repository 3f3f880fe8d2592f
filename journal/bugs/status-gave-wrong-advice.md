# `status` gave wrong advice on lost bodies, and after an accepted loss

**Fixed.**

**Found by** an independent tester of recovery.

| How it showed | Cause | Fix |
|---|---|---|
| It pointed to `delete-lost` while a replaced node that was down held the last copy. | Only today's replicas are asked, and the advice ignored the other nodes. | While any node is down, it says to start or remove that first. |
| `NO LEADER 1(down) 2 3` and "Bring two replicas back", though only the survivor had a vote. | It did not know who votes. | It marks replicas with no vote, by the newest log that it can see, and asks for the others. |

**Tests.** `DiagnosisTest.lostBodiesAreNotGivenUpWhileANodeThatMayHaveThemIsDown` and `twoReplicasWithNoVoteAreNotSaidToBeEnough` failed before.
`RepeatedLossTest.statusShowsWhoHasNoVoteWhenTheSurvivorGoesBeforeTheOthersHaveOne` has the survey's side.

**What remains.** No node records who once hosted a shard, so any node that is down counts. `delete-lost` itself asks only today's replicas, since a dead host may never return.

**Cost.** One more field for each replica in `ClusterStatus`.
