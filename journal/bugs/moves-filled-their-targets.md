# Moves filled the disks that they went to, and then never ended

**Fixed.**

**Found by** an independent tester of the operator's tools.

| It showed as | Cause | Fix |
|---|---|---|
| One of four nodes died, at 69% full. The rebuild filled the others, and all sends got 503. | The planner counted the reserve as room, and did not count what was on its way. | A node reports what it can take before tenants are refused. The planner subtracts all that the placements give it and it does not yet hold. |
| A move to a node that filled up never ended, and its shard was not repaired after a death. | Only a dead or draining newcomer was given up. | So is one that is exhausted and has no vote yet. That is far below the room at which a move begins, so it is not tried there again. |

**Tests.** `RoomForMovesTest`. Both failed before. On real processes sends now go on after the death, and the drain ends.
The second script also expects every shard to be repaired after a further death. Two stay on two replicas, since the only node left for them has no room.

**Cost.** In a nearly full cluster, a dead node's shards stay on two replicas until disk is added. Reports between nodes have one more byte.
