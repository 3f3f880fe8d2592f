# Pages could take every open file

**Fixed** for storage.

**Found by** an independent review of the caveats. It was not shown on a real node.

**Cause.** RocksDB kept a file open for each 16 MB of pages, with no bound. Under a low limit, a backlog alone could stop a node, and again at each start.

**Fix.** It gets a sixteenth of the limit, and at least 128 files. Links between members are still not counted. Their number follows from the cluster's size, which no client changes, and the manual gives the sum.

**Test.** `OpenPageFilesTest`.

**Cost.** Under a low limit, reads of a deep backlog reopen files.
