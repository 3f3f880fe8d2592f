# A bad sector stopped every start, and a failed sync was forgotten

**Fixed** for the sync, and **open** for a bad sector in the pages or in the log's tail.

**Found by** an independent tester of storage, by reading. Both were then shown on the simulated disk, and not on a real one.

| | Cause | Fix | Test in `DamageTest` |
|---|---|---|---|
| A bad sector in the log's tail | Recovery took only a bad checksum for damage. A failed read ended the process. | Undone: see below. | `unreadableLastBatchIsDamageThatTheNodeLeavesBehind` is expected to fail |
| A failed sync, with `bufferedWrites` | Linux keeps such pages in its cache and marks them clean. The next start read the batch, synced nothing, and took it for durable. | The writer erases the batch's header before it stops the node. Nobody had been told of the batch. | `batchWhoseSyncFailedIsNotTakenFromThePageCache` |

A failed read in `pages/` still stops the node at each start, with the file's name. Nothing is lost.

**A fix that we undid.** We read the named file again, and took one that opened and then failed for damage. An independent tester let reads fail for two seconds on all three nodes, as shared storage can.
Each set its sound data aside, and the cluster stayed closed. That is worse than a node that does not start.
No wait or second read tells the two apart for sure. A safe fix sets nothing aside until peers have shown that they hold everything, and so needs a node that can talk before its storage is open.

**The same for the log, where it lost messages.** We had counted what could not be read as damage, and gone on from before it. Another independent tester let reads under `log/` fail while three crashed nodes started.
Each cut its log for good, and `accept-loss` kept 200 of 500 acknowledged messages. We should have looked there when we undid the first.
A failed read now stops the start before anything is saved, also where it looks for the log's ID or a segment's size. `DamageTest.readErrorThatPassesStopsOneStartAndCostsNothing` failed before.

In `UnreadablePagesTest`, `fileThatStaysUnreadableIsDamage` is expected to fail, and `readErrorThatPassesIsNoDamage` guards the other side. A directory stands in for the bad sector.

**Cost.** None.

**Only reasoned about.** A node could run empty beside its unreadable data, and go back to that once it reads again. But the empty run may have acknowledged sends by then, and [a return to an old disk](restored-with-memory.md) can lose those.
