# An added shard was moved before it was founded, and never had a leader

**Fixed.** No release had it, and nothing was lost.

**Found by** the simulator's seed 5042607, which added a shard amid a drain.

**Cause.** A node founds a shard only while its placement is the first, since a later one may have been at work elsewhere. The planner leaves alone a shard that has no leader, but knew those from its last survey, which was older than the shard.
Amid a move it plans five times a second, and it began to move the new shard 80 ms after the addition. All its replicas then started as newcomers, and waited for each other.

**Fix.** Nothing is planned until a survey has covered every shard. Letting a moved shard's first nodes found it was rejected: one that has dropped its replica would found it a second time.

**Test.** `AddedShardsTest.shardThatIsAddedAmidAMoveIsFoundedBeforeItIsMoved` failed before.
