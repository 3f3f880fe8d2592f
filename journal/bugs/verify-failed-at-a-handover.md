# `shard verify` failed on a sound shard

**Fixed.**

**Found by** ourselves, twice in twelve runs of the command as we [counted a large backlog](../counting-across-trades.md). It had failed once before, with its output lost, so divergence had not been ruled out.

**How it showed.** We kept the output of one: every replica was `UNCHECKED`, and none `DIFFERENT`. The backlog was then drained whole.

**Cause.** A comparison belongs to one leader's term, and the balancer was still moving leads. That is inferred from the output, and gives the same in a simulated cluster.

**Fix.** A comparison that a change of leader or hosts has cut short is begun again, twice at most. A difference is reported at once.

That missed a lead that moved after the leader had hashed its own pages, and before the others answered. Seed 2 of `RepeatedLossTest` met it once other fixes had shifted its story. Such a comparison now counts as cut short too.

**Test.** `InterruptedVerifyTest` failed before, in all five cases, and that seed before the second part.
