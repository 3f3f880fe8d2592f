# Amid a wide queue's change, a node's first sends went to the dead part

**Fixed.**

**Found by** an independent test of wide queues. While a change waited for a dead shard, each node's first sends with no ID could get 503, though such a send may go to any part.

**Cause.** A loop shut the gate of every part as it took the route, and told each again, though the sound ones had answered it half a second before.
The sends that had waited for the route so found all parts silent, which counts as none.

**Fix.** `Routes` remembers which parts have answered for a pending version, and `PartGates` waits only for the others.

Falling back to the shards that have stalled, when all parts are silent, would have been shorter. But a new part that waits for the first has not stalled, and takes no send either.

**Tests.** `PartDownTest.onlyThePartThatMissedAChangeIsSilentForTheFirstCalls` and `soAreAddedPartsThatWaitForTheFirst` failed before. On five real nodes 20 of 120 first sends failed before, and none after, in one run each.
