# A survivor that was being drained stayed the only voter for ten minutes

**Fixed.**

**Found by** an independent tester of recovery. Node 4 was replacing node 1 when nodes 2 and 3 were lost. After `accept-loss --gone 2,3`, `join --replaces` did nothing for `replaceAfterSeconds`, and one disk acknowledged sends.

**Cause.** A leader that is leaving waits for its lead to be taken, but a sole voter has no heir. The planner turned such a move round only for a replica that was dead, and not for one that was down and drained.

**Fix.** That is now enough if the shard is led though most of the replicas that stay are down. The survivor takes the drained node's place, the newcomer gets its vote, and the usual repairs follow.
The planner's other branch for a move that cannot end already counted drained nodes.

**Not chosen.** To turn every move round for a drained node that is down could seat an abandoned newcomer with a full disk. To promote the newcomer beside the survivor would give two voters, and still hold up the replacements.

**Test.** `LeavingSurvivorTest`.

**Cost.** The survivor's replica moves once more. Until a lost node is drained, dead or back, the survivor may be the only voter, and [takes no sends](../one-voter.md).
