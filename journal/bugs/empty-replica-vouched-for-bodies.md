# The last good copy of a body was deleted on the word of an empty replica, or with no word at all

**Fixed.**

**Found by** an independent review of the fixes to [returning nodes](returning-node-deleted-last-copy.md) and [old logs](old-log-deleted-for-room.md), by reading. We then showed all three on simulated nodes, and not on real processes.

| It showed as | Cause | Test |
|---|---|---|
| A damaged node deleted its old log for room | A wiped peer had read all of its no bodies, and lacked none. | `FullDisksTest.oldLogIsNotGivenUpOnTheWordOfAnEmptyReplica` |
| A replaced node deleted its replica | The same answer counted toward the majority that must need nothing. | `MoveSafetyTest.aReplacedNodeThatReturnsTakesNoEmptyReplicaForAWholeOne` |
| A node that came back in the middle of its move deleted its replica, and no copy was left | It took the move's second step for proof of a reading. A move away from a dead node takes that step without one. | `MoveSafetyTest.aNodeThatWasTakenForDeadAndSeesItsMoveGoOnStillPassesOnTheLastCopy` |

**Fix.** A replica speaks for its bodies in these two checks only after a barrier, which one that is suspect or behind cannot pass.
A leaving node skips its offer only if the catalog's leader has told it that the reading took place. If that word is lost, it offers.

**Wrong guess.** The third test first passed without the fix: the move had ended before the node was back, and its copy of the catalog skipped the step. The test now holds the move there.

**Cost.** Two new orders between nodes, and a barrier for each question.
