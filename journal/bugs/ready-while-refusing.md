# A node back from a long cut was ready while it refused every call

**Fixed.**

**Found by** an independent tester of clients and connectors. For over a second the load balancer favoured the node, and an SDK used up its attempts there.

**Cause.** After a gap in the cluster clock, a call is refused if it may have arrived before the gap. The readiness check did not look at that.

**Fix.** The check fails if its own request may be from before the gap.

**Test.** `ReadinessTest`.

**Cost.** The node is ready up to 2 s later.
