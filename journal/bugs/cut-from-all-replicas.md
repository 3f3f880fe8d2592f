# A node cut from a shard's three replicas refused its calls

**Fixed.**

**Found by** reading, as one of the [leads](../leads.md), and then shown on simulated nodes. 

**How it showed.** The node was ready and the shard had its majority, yet every call for it through that node got 503 until the cut was mended.

**Cause.** A router relayed only through a follower that answered it.

**Fix.** When no replica has answered for 0.7 s, it also probes them through one other node at a time, and takes the way by which a leader answers.

**What the first fix missed.** An independent tester of it, on real processes, cut a replica's node from the other two. Its own replica's answers counted as a way to the shard, so it never relayed. Now only another node that knows a leader counts.

**What the second missed.** The next tester killed a leader that was reached through a follower. Calls got 503 for as long as the cut lasted: the relay's word of a new leader was ignored, since it was the relay already. Now a new leader counts as a new way. `relayIsBelievedWhenItNamesANewLeader` failed before.

**Test.** `FailoverTest.shardWhoseReplicasAreAllOutOfReachIsCalledThroughAnotherNode` failed before. It also loses the leader and then a relay. `replicaThatKnowsNoLeaderIsNotTakenForAWayToTheShard` failed before the second fix.

**Cost.** A router with calls for a dead shard sends twice the probes. A node that is cut from the catalog's replicas still has no relay to them.
