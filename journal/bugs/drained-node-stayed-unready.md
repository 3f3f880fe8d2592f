# A node that only offered its bodies stayed unready

**Fixed**, as far as we could show it.

**Found by** an independent tester, who saw once that a drained node with a full disk stayed unready.

**Cause.** A replica that has moved runs on until its bodies can be spared, and hears from no leader. A node with only such replicas took itself for cut off.
We take this for what was seen: a full disk alone did not show it on simulated nodes.

**Fix.** Only replicas that belong on the node count. With none, it asks its peers, as any empty node does.

**Test.** `MoveSafetyTest.aNodeThatOnlyOffersItsBodiesIsReady`, which failed before.

**Cost.** None.
