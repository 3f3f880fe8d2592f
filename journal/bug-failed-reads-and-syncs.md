# A bad sector stopped every start, and a failed sync was forgotten

**Fixed** for the log, and **open** for the pages.

**Found by** an independent tester of storage, by reading. Both were then shown on the simulated disk, and not on a real one.

| | Cause | Fix | Test in `DamageTest` |
|---|---|---|---|
| A bad sector in the log's tail | Recovery took only a bad checksum for damage. A failed read ended the process. | What cannot be read counts as zeros, and as damage if the log may go on there. | `unreadableLastBatchIsDamageThatTheNodeLeavesBehind` |
| A failed sync, with `bufferedWrites` | Linux keeps such pages in its cache and marks them clean. The next start read the batch, synced nothing, and took it for durable. | The writer erases the batch's header before it stops the node. Nobody had been told of the batch. | `batchWhoseSyncFailedIsNotTakenFromThePageCache` |

A failed read in `pages/` still stops the node at each start, with the file's name. Nothing is lost.

**A fix that we undid.** We read the named file again, and took one that opened and then failed for damage. An independent tester let reads fail for two seconds on all three nodes, as shared storage can.
Each set its sound data aside, and the cluster stayed closed. That is worse than a node that does not start.
No wait or second read tells the two apart for sure. A safe fix sets nothing aside until peers have shown that they hold everything, and so needs a node that can talk before its storage is open.

In `UnreadablePagesTest`, `fileThatStaysUnreadableIsDamage` is expected to fail, and `readErrorThatPassesIsNoDamage` guards the other side. A directory stands in for the bad sector.

**Cost.** None.
