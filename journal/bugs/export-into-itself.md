# An export into its own source never ended

**Fixed.**

**Found by** an independent test of import and export. The target was the source, through another node. The same messages went round for ever, and Ctrl-C left a FIFO group rotated.

**Cause.** The guard compared URLs as text.

**Fix.** It compares account, name and time of creation. The ARN as given would not do, since it has the caller's region. Nor would those three alone, which a queue of another cluster can share. So if they match, it asks both ends for one message.

**Test.** `InterruptedTransferTest.aQueueIsNotExportedToItselfThroughAnotherNodeAndRegion`, which fails on 0.3.0.

**Cost.** None, unless the identities match: then a few reads, which the keys must be allowed.
