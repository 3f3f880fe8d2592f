# Nodes that are cut off accept a revoked key

**A limit.** No bound is possible while a shard with a majority must keep serving.

**Found by** an independent check of keys, on real processes.

**How it showed.** The nodes of a whole shard were cut from the catalog's, and took calls under a key that had been revoked meanwhile, for as long as the cut lasted.

**Why no bound exists.** Let nodes 4 to 6 hold a shard, and hear nothing from nodes 1 to 3, which hold the catalog. In one history those have crashed. In another they are cut off, and have revoked a key.
Nodes 4 to 6 get the same messages in both, so they answer alike. In the first the key is good, and they must serve it for as long as the outage lasts: a shard without a majority refuses, and the others keep serving. So they serve it in the second too.
Any key may be the revoked one, so a bound of any length shuts out every tenant once an outage has lasted that long.

**Tried.** [A lease](../key-lease.patch): a shard's host refuses signed calls 30 s after it last heard from the catalog. In simulation, node 6 of six made one send a second for 120 s, to a shard on nodes 4 to 6.

| Fault | Key | Served without a bound | With the lease |
|---|---|--:|--:|
| Nodes 1 to 3 are cut off, and revoke it | Revoked | 120 | 29 |
| Nodes 1 and 2 crash | Good | 120 | 30 |
| Nodes 1 to 3 crash | Good | 120 | 30 |

So the bound holds, and stops a sound shard just as soon. The first test below passed and the second failed. It was taken out, as it breaks `KEEPS_SERVING` for every tenant in an ordinary outage.

**Options.**

| A node serves only while | Why not |
|---|---|
| It has heard from the catalog's majority lately | Two crashed nodes of 27 would stop all the others. |
| It has heard from a majority of all nodes lately | The loss of most nodes would stop the shards that survive it. Recovery's own calls would need an exception, and so would have no bound. |
| It has heard from any node lately | It gains almost nothing. A node alone reaches no shard, and one that reaches any node that knows learns of the revocation. |

**What holds.** Only shards whose majority is on the far side of the cut are exposed, and only until one link heals. The revocation [is not acknowledged](done-while-a-node-used-the-old-key.md) meanwhile: the command fails and names the nodes to stop.

**Test.** In `ShutOutTest`, `nodesThatAreCutOffTogetherRefuseARevokedKey` is expected to fail, and `nodesThatAreCutOffTogetherServeAndLearnOfARevocationWhenTheCutEnds` passes. They make the same cut, and differ only in which key signs, so no build can pass both.
