# A bad sector stopped every start, and a failed sync was forgotten

**Fixed,** for a bad sector by [the fourth way](#the-fourth-way-ask-first).

**Found by** an independent tester of storage, by reading. Both were then shown on the simulated disk, and not on a real one.

| | Cause | Fix | Test in `DamageTest` |
|---|---|---|---|
| A bad sector in the log's tail | Recovery took only a bad checksum for damage. A failed read ended the process. | See below. | `unreadableLastBatchIsDamageThatTheNodeLeavesBehind` |
| A failed sync, with `bufferedWrites` | Linux keeps such pages in its cache and marks them clean. The next start read the batch, synced nothing, and took it for durable. | The writer erases the batch's header before it stops the node. Nobody had been told of the batch. | `batchWhoseSyncFailedIsNotTakenFromThePageCache` |

A failed read in `pages/` stopped the node at each start too.

**A fix that we undid.** We read the named file again, and took one that opened and then failed for damage. An independent tester let reads fail for two seconds on all three nodes, as shared storage can.
Each set its sound data aside, and the cluster stayed closed. That is worse than a node that does not start.
No wait or second read tells the two apart for sure. A safe fix sets nothing aside until peers have shown that they hold everything, and so needs a node that can talk before its storage is open.

**The same for the log, where it lost messages.** We had counted what could not be read as damage, and gone on from before it. Another independent tester let reads under `log/` fail while three crashed nodes started.
Each cut its log for good, and `accept-loss` kept 200 of 500 acknowledged messages. We should have looked there when we undid the first.
A failed read now stops the start before anything is saved, also where it looks for the log's ID or a segment's size. `DamageTest.readErrorThatPassesStopsOneStartAndCostsNothing` failed before.

**A third way, tried on simulated nodes.** A node could run empty beside its unreadable data, and go back to that once it reads again. That sets nothing aside for good.
We played that rule by swapping the disks of three nodes with the real log and Raft, before building it into a start. Each row is 20 seeds.

| Story | Result |
|---|---|
| All three run empty, and go back | Closed meanwhile, and then whole in all 20 |
| One runs empty and is rebuilt. The other follower dies at once. Five writes are acknowledged, the leader dies, and both followers start, the first on its old data. | **The five were lost in 17.** The rest stayed closed. |
| The same, but that follower dies 0.3 s after the rebuild | **Lost in 11** |
| The same, 2 s after | Closed in all 20, as is right |

A follower saves what it has seen of the empty run within a second. Before that, this is [a return to an old disk](restored-with-memory.md) with no witness, which the node would now make by itself.
Never to go back is the fix that we undid. So a node must not vote before it has decided.

**What a fourth way would need.** A disk now counts only once it is shown to be current, but the old directory's mark in the machine's memory would still show that after the empty run had voted.
So the empty run must make its takeover durable before its first group is vouched for, and only then. Even so, on more than three nodes one group can be rebuilt while another's other replicas are unreadable too, and that one would then need an operator where today it only waits.
The takeover must therefore wait for a sound majority of every group that the node had, which only the catalog can name.

## The fourth way: ask first

The node need not run empty to ask. A `Petition` joins the peer network with no storage and no replica, and asks a few nodes whether its shards have a current majority without it. That is the rule of `nodes can-stop`, on a catalog that a quorum has just confirmed.
If so, the next start takes a failed read for damage. A bad tail then costs a catch-up, and bad pages a rebuild.

- **It leaves no trace.** Its greeting has no loss mark, and its stamp is 0, so no peer keeps a sighting. A disk that reads again counts at once, even beside a dead peer.
- **Nodes that fail together wait,** since one that asks is part of no majority. That is the story which defeated the first fix.
- **It asks only after 30 s,** or a hiccup of one volume would cost hours with two copies. The leave is harmless if the error has passed by then.
- **A large database is checked whole** after a run has met a failed read. Otherwise its node would start, meet the sector and stop, for ever.

| Not built | Why |
|---|---|
| A whole node on a scratch directory | It needs room somewhere, reports itself as up, and every part must be kept from hosting. |
| An HTTP call to a founder | A node need not be able to reach client ports, nor trust their certificates. |
| Judge the device alone, by reading other files | The tester's failure under `log/` alone passes that. |

Seed 46 cut all power while a node waited. Its peers then had no marks, and waited for it as for any node that is down. That is right, since its disk may read again and know better, and `nodes vouch` ends it.
Seeds 4042110 and 7042312 met the same wait by restarting one peer before finalizing, when a restart counts as a reboot. Its disk and the frames are the same whether it is current, or lacks a send that only the unreadable disk has.

In seed 43250 the bad file came back as a spare, and stopped a later start while a peer was being rebuilt. So a run that begins with damage deletes its old segments once they are dead, and reuses none. A restart before then forgets that.

A node of the last release gives no answer, so the question needs no version. A node that reaches its peers through proxies may get no link, and then waits as before.

**On three real nodes,** with a library that fails `pread`, one run each:

| Unreadable | Result |
|---|---|
| A table of node 3, with node 2 down for 55 s | It kept its data until node 2 was back. It was then rebuilt, and served all 301 messages with node 1 dead. |
| The last segment of node 3, likewise | The same |
| All of `log/` on every node, for 55 s | Nothing was set aside, all came back sound, and all 301 were there. |

An independent tester (a model) lost nothing in one real run of each: two nodes asking beside a third that lagged, kills just as a node gave up its pages or its log, a lone node, and peers of the last release with a return to that.
Nor was an `EIO` from open, stat or read taken for damage, on any of eight kinds of file.

**Tests.** `PetitionTest` has who may and who may not, and `BadSectorTest` a real node. One kind of the simulator's damage is now a bad last sector. The two known bugs' tests demanded that a start give the data up unasked, which was the first fix. They now demand a refusal without the leave, and the same result with it.
