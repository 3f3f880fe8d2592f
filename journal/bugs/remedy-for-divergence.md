# The remedy for a diverged replica dropped its catalog, and could not export every queue

**Fixed, but for a shard that has moved.**

**Found by** an independent test of the operator's tools, which followed the manual on three real nodes.

**The catalog.** A backup from the diverged node's copy had one tenant of two and one queue of three. The replica is frozen, but its node must keep serving, so the node's copy of the catalog follows the other history. `accept-loss` preferred that, and overwrote the replica.
`Survived` now says that the replica had diverged, and it is then kept if no other node answers. If one does, this is the live cluster, whose nodes have acted on their copies, and the old rule holds.
A live cluster of which only a diverged node is left looks like a copy, and gets that node's history too.

We first tried to say so without a new field, by recording the new term as the log's end. The machine ignores such an entry, as that of a loss which was never mended.

**The export.** A subscribed queue answered 503 for good, and a message that had used up its receives stayed in flight. A lone voter takes no move or topic's copy. The manual now starts an empty second node beside the copy. With that step the finder's script exported all 11 messages.

**The wipe.** After a rollback each group's election picks its own side, so all three nodes had diverged somewhere. The manual had them all emptied, which left no catalog to recover from. It now leaves one node of each group its data.

**Open: a shard that has moved.** Found by reading. If the node was drained, its replicas are kept and reported, but `accept-loss` on the copy looks only at the shard's present hosts. Routing and steering go by the same placement, so the acceptance would have to rewrite it. No fix was tried.

**Tests.** `divergedCatalogOutranksItsNodesCopyOnlyIfThatIsAlone` in `DivergedShardTest`, and a known bug there.
