# A node took more memory than `memoryMb`

**Fixed.**

**Found by** the project's own [floods of large messages](../dividing-the-heap.md), which took a node of 256 MB to 387 MB resident. Repeated with 150 clients on three nodes, one of them paused for 10 s, it reached 520 MB, and a node of 600 MB reached 1,033.

**Causes.**

- **A leak, which was nearly all of it.** For an `O_DIRECT` transfer to or from the heap, JDK 25 takes a buffer from the thread's cache, and drops it unfreed if it is not aligned. That goes on until one happens to be. The scrubber reads so, and the log writes so when its cache overflows.
- Each link could hold 24 MB of unsent frames, with no limit on their sum.
- Nobody had added up what lies off the heap. RocksDB's write buffers and the larger JVM's own 176 MB were in no table, and the sum passed `memoryMb` at every size up to the default.

**Fix.** `LocalFile` brings its own aligned memory. `UnsentBudget` shrinks every link's limits with what is free. `OffHeap` divides what the heap and the JVM leave, and the launcher's limit on direct memory no longer overlaps the heap.
Nodes of up to 768 MB use the small JVM, and no pool of socket buffers.

**Tests.** `NativeMemoryTest`, `SlowLoopTest.linksToManySuchLoopsHoldNoMoreThanTheirBudgetAndLeaveRoomForOthers` and `SmallNodeTest.theLimitsOnAndOffTheHeapFitInTheNodesMemory` failed before. `NodeMemoryTest` adds up every size.
The same flood now peaks at 223 MB of 256, and 782 of 1,024. We did not fill every budget at once on a real node.

**Wrong guesses.** We first blamed the links, and then Netty's pool. With the pool off the growth stayed, and a histogram showed no buffer that owned it. The first test of the leak passed without the fix, as its one thread soon drew an aligned buffer.

**Cost.** Dedup keys get less room between 300 MB and about 2,500: 135 MB of 1,024 where they had 205, which lowers the rate that such a node can sustain by as much. A default node's RocksDB cache is 112 MB where it was 256.
Nodes of 513 to 768 MB lose the optimising compiler. We timed none of this.
