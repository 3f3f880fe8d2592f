# One start on another cluster's data closed every shard

**Fixed.** A directory of format 1 or 2 that cannot be judged [waits for the operator](../unmarked-data.md).

**Found by** an independent tester of the operator's tools. Node 3 started once on a `data/` of another cluster. Nodes 1 and 2 turned suspect for good.

**Cause.** A directory did not say whose it was. Its sightings of the other cluster's nodes 1 and 2 told ours that they had forgotten whole runs.

**Fix.** The file `owner` names the cluster, by a value derived from its secret, and the node. A node refuses another's directory before it changes it or opens a link.
Directories of formats 1 and 2 have no such file. They are judged by their checkpoint and the log after it: a tenant's key that this secret cannot open, or sightings of the starting node itself.
One that has neither a tenant nor such a sighting cannot be judged so.

**Test.** `DataOwnershipTest`, with directories that both released builds wrote.

**Cost.** Storage format 3. The first start on an older directory opens its pages twice more.
