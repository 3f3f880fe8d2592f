# The remedy for a diverged replica dropped its catalog, and could not export every queue

**Fixed.**

**Found by** an independent test of the operator's tools, which followed the manual on three real nodes.

**The catalog.** A backup from the diverged node's copy had one tenant of two and one queue of three. The replica is frozen, but its node must keep serving, so the node's copy of the catalog follows the other history. `accept-loss` preferred that, and overwrote the replica.
At first the manual only said that the lost side's queues are orphans on the copy, where their messages can be exported.

**Tried and undone.** `Survived` said that the replica had diverged, and it was then kept if no other node answered. But a live cluster of which only a diverged node is left looks just like a copy. An independent test of that fix saw every change since the divergence undone there, and a revoked key work again. That is worse than the bug. Only the operator can tell the two apart, and now does so with `--from`.

We first tried to say so without a new field, by recording the new term as the log's end. The machine ignores such an entry, as that of a loss which was never mended.

**The export.** A subscribed queue answered 503 for good, and a message that had used up its receives stayed in flight. A lone voter takes no move or topic's copy. The manual now starts an empty second node beside the copy. With that step the finder's script exported all 11 messages.

**The wipe.** After a rollback each group's election picks its own side, so all three nodes had diverged somewhere. The manual had them all emptied, which left no catalog to recover from. It now leaves one node of each group its data.

**A shard that has moved.** Found by reading. If the node was drained, its replicas were kept and reported, but `accept-loss` on the copy looked only at the shard's present hosts. `--from NODE` surveys that node too, and puts it into the placement in the write that takes the loss's number. It is still refused while the present hosts have a sound majority, so it cannot overwrite a live shard.

For the catalog we again tried to do without a new field, by recording the greatest position as the log's end. The machine ignored that too, for the same reason as before. `Survived` now has a flag.

A tester (a model) then followed the manual on real nodes, where the catalog had moved too, and got "No replica of the catalog is running". A node opened a replica that had moved away only once the catalog had confirmed the move, which a copy by itself never hears. It now opens the catalog's as it starts.

The six steps did not become one command then, as [four of them have since](../salvage.md). Their safety rested on a machine that can reach no node of the cluster, which no command could check, and only the operator knows which exported lines are finished work.

**Tests.** `divergedCatalogUndoesLaterChangesOnlyIfItsNodeIsNamed`, `divergedCatalogCanBeReadOnACopyAfterItHasMoved`, `theyCanBeReadOnACopy` and `theyReplaceNoShardThatIsSound`, in `DivergedShardTest`.
