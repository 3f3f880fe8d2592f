# `join --replaces` cannot reuse the dead node's address in a cluster of three

**Not a bug, but for its advice, which is fixed.**

**Found by** an independent tester of the operator's tools. The refusal said to remove the old node first. That needs a drain, which needs a fourth node.

**Why it is refused.** Peers dial the old ID at that address until it is removed, and would reach another node. Nor is a join needed: a new host at the old address starts as the old node with an empty `data/`, and is rebuilt. A new ID needs only another peer port.

**Fix.** The refusal now says that.
