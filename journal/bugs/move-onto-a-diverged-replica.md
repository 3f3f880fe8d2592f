# A shard moved back onto its diverged replica, and the move never ended

**Fixed.** No release had it, and nothing was lost.

**Found by** an independent test of the operator's tools, on five real nodes.

**How it showed.** A node that had been named as gone was replaced, and returned with more than the survivor had. Its replica diverged, and was kept. The node was now the emptiest, so the same shard was moved to it.
That move never ended. `nodes drain --wait` of another of the shard's nodes hung, and one that died was not replaced.

**Cause.** The planner knew nothing of diverged replicas. The node took the kept one as the learner, and that ignores every message. A shard that is moving gets no repair.

**Fix.** A node names its diverged shards among its vitals, which any release can read. The planner passes it over for those shards. A move can begin before the node has heard the shard's leader, so one whose newcomer diverges is abandoned.
That newcomer is then the node that leaves, which used to take the place of a replica that died. A diverged one does not.

**Cost.** If no other node could take the shard, a drain or repair waits until the diverged node is emptied, or a node is added.

**Tests.** `shardIsNotMovedBackOntoThemAndCanStillBeRepaired` and `moveIsAbandonedIfItsNewcomerDivergesOnTheWay` in `DivergedShardTest`, and `PlannerTest.divergedNewcomerThatIsSentAwayDoesNotTakeADeadReplicasPlace`. The finder's script passes, with the drain and with the death.
