# A copy of a cluster at new addresses talked to the original

**Fixed**, for a copy in which every founder has a new address. **Open** for one that keeps a live founder's.

**Found by** an independent tester of the operator's tools. A cold copy of a cluster with two joined nodes ran beside the original, with every address in its files edited. Purges on the copy destroyed the original's messages. After a plain move, the joined nodes could not reach each other.

**Cause.** A joined node's address comes from the catalog, which is copied with the data, and nothing could change it. Copy and original have one secret and the same IDs, so the original accepted the links.

**Fix.** A greeting carries the founders' addresses (`Site`). A link with a joined node is refused, before anything else in the greeting is believed, unless both ends have some founder at one address. `movedNodes` says where joined nodes are now.

**Tried first.** Recording the addresses in the data directory would have missed wiped nodes, later joins and data of earlier releases. Comparing whole lists would forbid moving one founder, and proxies between founders.

**Test.** `CopiedClusterTest`.

**Cost.** About 9 bytes for each founder in a greeting, for 64 at most. When every founder moves, a joined node has no links until its own file says so.

**What is left.** Take two histories. In one, founders 1 and 2 are moved to new hosts. In the other they are copied, and the originals are just then out of reach. Node 3 gets the same greetings in both, and must link in the first.
While the originals do talk to it, it could notice two live runs of one node. That was not built. `SiteTest` has a test that is expected to fail.
