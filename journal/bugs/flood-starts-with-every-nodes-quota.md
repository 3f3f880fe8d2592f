# As a flood starts, each node lets a whole quota through

**Open.** No fix was tried.

**Found by** [our own measurements](../quotas-across-nodes.md).

**How it shows.** In the test, 27 nodes let 17 times the quota through in the first 2 s.

**Cause.** Every node starts with the whole share, until the arbiter has heard of the flood.

**A fix to try.** Start on a small share. A tenant under its quota that calls one node must still never be refused.

**Test.** `RateArbiterTest.theFirstBurstDoesNotGrowWithTheCluster`, expected to fail.
