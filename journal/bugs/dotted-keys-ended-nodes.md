# Filters with many dotted keys let a publish end a node

**Fixed.** No release had it.

**Found by** an independent test of limits. A topic had 256 KiB of filters whose keys had 15 dots each, and twelve clients published bodies with those keys. Two nodes of 256 MB ran out of memory.

**Cause.** [Since a dot means an object](filters-dropped-events.md), each byte of a filter can be a path. `Fields` made ten objects for each path that a body touched: 158,000 paths, and some 40 MB for one publish.

**Fix.** All that a body has is in one sorted array, with eight bytes for each find, and so at most that for a byte of the body.

**Rejected.** A cap on a topic's paths: 0.3.0 may have stored such filters.

**Cost.** A sort, and a binary search where there was a hash. Not timed by itself.

**Test.** `FilterTest.aBodyThatTouchesManyPathsIsIndexedInLittleMemory` saw 50 MB allocated before, and allows 21.
