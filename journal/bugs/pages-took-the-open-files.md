# Pages could take every open file

**Fixed**, for the members that a node knows when it starts.

**Found by** an independent review of the caveats. It was not shown on a real node.

**Cause.** RocksDB kept a file open for each 16 MB of pages, with no bound. Under a low limit, a backlog alone could stop a node, and again at each start.

**Fix.** It gets a sixteenth of the limit, and at least 128 files. Links between members were not counted either: at a limit of 4,096, 27 nodes of 16 loops could pass it.
The clients' share now leaves them their files, up to half of the limit. A cluster that grows is counted anew at each node's next start.

**Test.** `OpenPageFilesTest`, and `OpenFilesTest` for the sums.

**Cost.** Under a low limit, reads of a deep backlog reopen files, and a large cluster takes fewer clients.
