# A drained leader left its stream before its state, and a send waited

**Fixed.** It cost time, and no wrong answer.

**Found by** seed 598 of the simulator: in a drain to a lagging node a send took 225 ms, where 100 are allowed.

**Cause.** A replica that is moving away passes its leads on at its next tick, to a node that is fit in both groups. The drained node's copy of the catalog
lagged, and the order to change members arrived between the new placement and that tick. So the stream removed its own leader, and chose the successor by its own log alone:
the newcomer, whose state replica was behind. The state's lead could not follow, and stayed for 40 ms on a node that the stream no longer told anything. A send that it took then had to be repeated.

**Fix.** A replica that the placement lacks follows that order only once it declines, which is a tick later at most. The controller asks again after 200 ms.
The seed then has the same events up to that tick, both leads go to node 3 within 2 ms, and the slowest call takes 3 ms.
Without the fix, one of `DrainedLeaderTest`'s 20 cases fails.

**Left.** If no other node is fit in both groups, or the heir has not caught up when the order comes, the stream still chooses for itself.

**A wrong guess.** `LossAmidAReplacementTest` failed in the same run, and looked like a drain that stalled. It did not: the test looked at a follower once a millisecond, and the joint membership passed between two looks.
