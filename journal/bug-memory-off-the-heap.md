# A node can take more memory than `memoryMb`

**Open.** No fix was tried.

**Found by** the project's own [floods of large messages](dividing-the-heap.md), which took a node of 256 MB to 387 MB resident. Only a caveat was added.

**Cause.** The launcher lets buffers off the heap take all of `memoryMb`, beside the heap and the JVM's own 128 MB. Links' unsent batches and sockets' buffers are bounded one by one, and not in sum.

**Why not just lower the limit.** An allocation past it stops the node. Each user of those buffers must first take them from a budget.

**Test.** `SmallNodeTest.theLimitsOnAndOffTheHeapFitInTheNodesMemory` is expected to fail. It adds up a running node's limits, since what a flood reaches differs from run to run.
