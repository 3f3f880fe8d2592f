# A late word on an earlier move let a node delete the last good copy of a body

**Fixed.**

**Found by** reading, after [the late order to accept a loss](late-order-to-accept-a-loss.md). It was shown on simulated nodes, and not on real processes.
A replica moved from node 3 to node 4, and the network held the word that the others had read their bodies. It moved back. Node 3 was then taken for dead while the same move was made again, so nobody read anything.
It returned, got the old word, and deleted the only good copy of a body without offering it.

**Cause.** The word named its move by the placement, which is equal for both moves.

**Fix.** It names the revision at which that placement was written, and counts only while the node's copy shows that one.

**The same elsewhere.** The order to align the voters also names a placement. A late one asks just what a new one would.

**Test.** `MoveSafetyTest.aLateWordOnAnEarlierMoveSparesNoBodyInTheSameMoveAgain` failed before. It first passed without the fix, since it let the word arrive after the move had ended.

**Cost.** That order has changed, in the peer protocol. If the move's next step overtakes it, the node offers its bodies, and the others read theirs once more.
