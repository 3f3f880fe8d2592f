# A bad sector stopped every start, and a failed sync was forgotten

**Fixed.**

**Found by** an independent tester of storage, by reading. Both were then shown on the simulated disk, and not on a real one.

| | Cause | Fix | Test in `DamageTest` |
|---|---|---|---|
| A bad sector in the log's tail | Recovery took only a bad checksum for damage. A failed read ended the process. | What cannot be read counts as zeros, and as damage if the log may go on there. | `unreadableLastBatchIsDamageThatTheNodeLeavesBehind` |
| A failed sync, with `bufferedWrites` | Linux keeps such pages in its cache and marks them clean. The next start read the batch, synced nothing, and took it for durable. | The writer erases the batch's header before it stops the node. Nobody had been told of the batch. | `batchWhoseSyncFailedIsNotTakenFromThePageCache` |

A failed read in `pages/` stopped the node at each start too. RocksDB reports it like a lack of permission, which is no reason to rebuild.
So the file that it names is read again: one that opens and then fails is damage, and the node is rebuilt from its peers. `UnreadablePagesTest` failed before. It puts a directory in a file's place, and no real bad sector was tried.

**Cost.** None.
