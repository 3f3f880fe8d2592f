# A copy of a cluster talked to the original

**Fixed.** What no node can tell from a restore is [a limit](../../docs/guarantees.md#where-the-promises-end).

**Found by** an independent tester of the operator's tools. A cold copy of a cluster with two joined nodes ran beside the original, with every address in its files edited. Purges on the copy destroyed the original's messages. After a plain move, the joined nodes could not reach each other.

**Cause.** Copy and original have one secret and the same IDs, and a listener took any process that had them for its peer. A joined node's address comes from the catalog, which is copied with the data, and nothing could change it.

**The first fix** refused a joined node's link unless both ends had some founder at one address (`Site`), and added `movedNodes`. A copy that kept one founder's address, or all, still destroyed 60 of 90 messages on real processes.
We had called that undecidable, since a move of the other founders says the same. But that assumed that a moved node must be linked before its peers have been told of the move.

**Fix.** A listener admits only the process that answers at the address which it has for the node. A challenge names its process, and `CallBack` reads the one at that address.
`Site` is left for a node whose address is not known yet. It must agree on every founder, and is called back as soon as an address is known.

| Not taken | Why |
|---|---|
| Addresses in the data directory | It misses wiped nodes, later joins and data of earlier releases. |
| Comparing whole lists of founders | It forbids proxies between founders, and misses a cloned machine whose files nobody edited. |
| Refusing only when another process answers | A copy would get in while its original is down, as it is just after the copy was taken. |
| Calling back with an ordinary link | Two nodes that dial each other at once would each wait for the other's hello. |

**Tests.** `CallBackTest`, `SiteTest` and `CopiedClusterTest`.

**Four tests were changed,** since each demanded a link with a process that had never been reached, which is the bug.
In three of `MeshTest`, [one node's dialling goes unanswered](bulk-link-cut.md): it has now reached the peer once before. In `joinedNodesThatHaveMovedReachEachOther`, the founder now gets `movedNodes` too, as the manual says.

**Cost.** Peer protocol 7, and one more connection for each pair of processes. A node that cannot dial a peer gets no link with it after either restarts, where it used to share the peer's connection.
A node that has moved is unlinked until its peers have its address. If its name was kept, that lasts while they cache the old one, by default 30 s.

## What the call back broke or missed

**Found by** an independent tester of that fix, on real processes.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A copy's joined node took the port of its stopped original. Purges on the copy destroyed 50 of the original's 120 messages. | It passed the call back of both clusters, and we had dropped the comparison of founders for known nodes. | That rule is back. Two founders could form the same bridge, so no link is made if a founder differs in both `peer` and `endpoint`. | `aNodeThatHasTheFirstFounderElsewhereGetsNoLinkWithAThird` |
| A node that was joined to a copy served the original. | It got its founders from an unedited `founding.yaml`. | `join` [takes the cluster's](join-after-a-move.md). | `aNodeJoinsWhereTheFoundersAreNowAndNotWhereTheyBegan` |
| With the name server down, a restarted node refused every link. | It could call nobody back. | `HostNames` keeps the last answers in a file. | `HostNamesTest`, and the tester's script |
| Moving one founder took an outage. | It had no link until a peer restarted, and that cost the majority. | `MoveWatch` reads the addresses in `node.yaml` again. | `aFounderThatMovesIsLinkedWithoutARestartOfItsPeers` |

The three cases of `CopiedClusterTest` failed before. We did not admit a node on trust when its name fails, since some name servers drop the name of a stopped original.

**Cost.** Nodes whose files differ on a founder open no new links with each other, so a move's edits belong together. A node that has never resolved a name, as at its first start on this release, still needs the name server.

## A copy that changed only one `peer`

Such a node greets just like one that reaches that founder through a proxy, and we had called that undecidable. It is, for the listener. But the node itself has more to go by: its data began under the original's addresses.

**Fix.** `data/founders` keeps the address that the node has always had for each founder. A difference passes for a proxy only while that is unchanged. So an edit gives the copy another identity, and it refuses the original's nodes itself.
No greeting changes, so this holds beside the last release too.

| Not taken | Why |
|---|---|
| No exemption for proxies | The first plan, and the simplest. But the last release allows them, and the fault harness runs on them. Finalizing an upgrade would have cut such a cluster's links, with no way back. |
| Comparing what each founder calls itself, as learnt from its greeting | Until a node has met that founder it must trust or refuse. Trusting lets in a copy's node that starts first. Refusing costs a cluster with proxies its majority when one node is down. |
| Peers remember what a node used to say | It covers a wiped node, but not a pair that has never met, and needs a row for each peer and founder. |

This is the option "addresses in the data directory" that was turned down above, when it was to be the only check. It still misses a node with no data, or with that of an earlier release. Those cannot be told from a node behind a proxy that was wiped or upgraded.

**Tests.** The third case of `CopiedClusterTest.aNodeThatHasTheFirstFounderElsewhereGetsNoLinkWithAThird`, `SiteTest` and `FounderAddressesTest`.

**Cost.** A proxy that is added later needs that file deleted. A removed node that missed a founder's move is now refused, and [so not told](founders-compared-too-strictly.md), even if only `peer` changed.

## A copy's node with its original's settings

No fix is possible without a word from the operator. Stop node 3, copy its directory, and start the copy at the same address with the same settings. That is how a node's disk is replaced or restored, and it must rejoin. It is also, byte for byte, a node of a copied cluster that was started too early. `StrangerTest.copyOfAStoppedNodeWithItsSettingsGetsNoMessage` is expected to fail. A command that gives a copy a new identity would help only those who run it, and editing the addresses already does that.
