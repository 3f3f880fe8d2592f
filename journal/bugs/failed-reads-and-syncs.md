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

**A third way, tried on simulated nodes.** A node could run empty beside its unreadable data, and go back to that once it reads again. That sets nothing aside for good.
We played that rule by swapping the disks of three nodes with the real log and Raft, before building it into a start. Each row is 20 seeds.

| Story | Result |
|---|---|
| All three run empty, and go back | Closed meanwhile, and then whole in all 20 |
| One runs empty and is rebuilt. The other follower dies at once. Five writes are acknowledged, the leader dies, and both followers start, the first on its old data. | **The five were lost in 17.** The rest stayed closed. |
| The same, but that follower dies 0.3 s after the rebuild | **Lost in 11** |
| The same, 2 s after | Closed in all 20, as is right |

A follower saves what it has seen of the empty run within a second. Before that, this is [a return to an old disk](restored-with-memory.md) with no witness, which the node would now make by itself.
Never to go back is the fix that we undid. So a node that does not start remains the side that loses nothing.

**What a fourth way would need.** It has not been built. A disk now counts only once it is shown to be current, but the old directory's mark in the machine's memory would still show that after the empty run had voted.
So the empty run must make its takeover durable before its first group is vouched for, and only then. Even so, on more than three nodes one group can be rebuilt while another's other replicas are unreadable too, and that one would then need an operator where today it only waits.
The takeover must therefore wait for a sound majority of every group that the node had, which only the catalog can name.
