# Full disks

**Decision.** A shard has the room that a sound majority has. Near the end of that, the tenants that hold the most are refused first. A replica
without room falls behind, and stops nobody. The log and checkpoints go on in [room that the node keeps](#room-that-the-node-keeps), and a write that finds none is repeated. A damaged node's old log is
deleted as its refill needs the room, while the other replicas are a majority. [Storage format](../docs/internals/budgets.md#a-full-disk) has the thresholds.

## The problem

The first release had one bit: *some replica has only its reserve left*, and then the shard refused every send. Three faults came of that, each
shown with real processes:

- With default quotas one tenant filled the disks, and all others were refused.
- One flipped bit in RocksDB, on a node 53% full, sent its log to `damaged/`. The refill then filled the disk, and this suspect replica, which counted
  toward nothing, stopped all sends on its shards. Killing it cured them.
- When another program filled the device, the next checkpoint failed and the node exited. The reserve was only a figure.

## Why 100,000 clean seeds missed them

Each was the behaviour that the checks expected.

| The simulator | So it could not see |
|---|---|
| Treated a write without room as a crash that the node was entitled to, and restarted it | The exit |
| Freed every full disk within 8 s, and demanded service only after all was mended | One replica stopping a majority |
| Had disks of 1 TB for a few MB of data, and filled them independently of damage | The starved refill |
| Had one tenant | Anybody starving anybody |

Two unit tests went further, and asserted that one full follower refuses sends everywhere. Now a write without room is an error that the node must
survive, one seed in four keeps a disk full while every call must succeed, and one in four damages a node that has little room beside its old log.
The tenants are in `FullDisksTest`, on the same simulated disks. Simulated pages still take no room: they fail only when nothing at all is free.

## Who is refused

| Option | Verdict |
|---|---|
| A default quota of stored bytes | Any figure is too small for one tenant alone, or too large for twenty. |
| The catalog's meter marks the largest | It counts 3,200 queues a second, so 19 s a round at 60,000. It needs the catalog, and knows no single node's disk. |
| Judge each queue or shard by itself | No sums needed, but each further queue of a flooder takes most of what is left. This is the planted bug `tenant-fills-disk`. |
| Count bytes by tenant at every apply | Exact, but every send and release on every replica pays for it, on disks that are nearly always far from full. |
| **Sum the tenants on the leader's node, only when room is scarce** | Chosen. Far from full, a send costs one comparison. |

The rule is `FairShare`, as for memory. Unweighted it gives a lone tenant 78%, and a fifth of a disk is too much to keep empty, so bytes count a
sixteenth: 94%. With `maxDiskMb: 800`, of which 160 are the reserve, a flooder stored 574 MiB, and a second tenant was never refused. That is 90%:
the log's overhead and dead records count too. *Short of room* had to move up to a twelfth of the log. At 1.5 reserves, 3 GB, a large disk would have
refused tenants long before it began to give up dead records.

The sums are those of the leader's node, which in a cluster of more than three may not be the full one. A flooder whose data is elsewhere is then
judged by less than it holds. Notices from each replica would be exact, and were left for the rebuild of flow control.

We considered refusing the largest as soon as *one* sound replica is nearly full, since that keeps three copies for longer. But one small or shared
disk would then stop a sole tenant, while the same disk completely full would not. The price of the majority rule is that a full replica leaves
its shard with two copies of new messages. `status`, the alerts and `nodes can-stop` show that.

## The replica that is left behind

Once sends go on, a full follower must stop taking them, or it eats the reserve that its other groups need. It stops at half the reserve. Three equal
disks fill within moments of each other, and none should be dropped for being first.

That makes a trap: what would free its disk are releases, which lie in the log behind bodies that it cannot take. A snapshot lists what is live, and
the code to drop the rest before fetching was there. So such a follower is offered a snapshot after 5 s, drops what it can, and if the rest does not
fit gives that snapshot up for a newer one. Sending it the log without bodies would be cheaper, but would make a voter that acknowledges what it does not hold.

When no majority has room, exhausted followers are fed again if they are level. Entries are then only probes, marks and releases, and without those no purge could commit.

## Another program fills the device

A failed write is not a failed sync: nothing that was written before is in doubt, and the log repeats the same bytes at the same place. RocksDB keeps its
memtable and resumes by itself; `NoSpaceTest` shows that with table files that are links to `/dev/full`. Java hides the error's number, so a failed write counts
as *no space* by its text or because under 1 MiB is free. Either alone can be wrong.

Waiting keeps the node alive, but if all nodes share the fate, nothing can be deleted. For that the node needs room of its own.

| Option | Verdict |
|---|---|
| Allocate the whole reserve | 2 GB for every idle node. |
| Keep spare segments written out | The log could go on, but no segment is freed without a checkpoint, which needs new files. |
| **A ballast of 32 MiB, and segments of 4 MiB while the device is tight** | Chosen. A 64 MiB segment could never be finished and freed in it. |

Three nodes, each on a tmpfs of 1 GB, with 15,000 messages of 2 KB and one client:

| The other program | Result |
|---|---|
| Writes until it fails, on all three | In 30 s on a busy host, 4,999 messages were received and deleted, with no failed call, and a purge succeeded. Sends were refused, and resumed 0.5 s after the space. |
| Takes every free byte again every 3 ms, on one | No call through that node failed, sends included. |
| The same on all three (with the first version of the ballast) | It got the ballast too. No node exited, but every write timed out for 130 s. All resumed at once, and a restart found no damage. |

So the ballast cannot stand up to a program that never stops. Only a file system of its own can, and the manual says so. The first version deleted the ballast whole, as soon as less than its
size was free. A program that is still writing then takes all of it, so it now goes in halves, and later.

Small segments have small files. Had we only ended a full-sized file early, each would look mostly dead, and be copied into another such for ever.

## The old log of a damaged node

| Option | Verdict |
|---|---|
| Delete it at once | It may be the last copy, if the other two are in trouble too. |
| Delete it after the refill | The refill is what needs the room. |
| Adopt its bodies where they lie | The best: nothing to fetch, and it would mend a body that both peers lack. It needs a scan of the whole log and a second kind of address. Not built. |
| **Delete segments as room is needed, while every group here has a leader** | Chosen. A leader shows that the other two replicas are sound. |

The damaged node above was whole again at the first look, after 17 s, with its disk at 70%, and none of the sends tried was refused. The risk that remains is a body that both peers have silently lost as well.
The node could not have used its own copy anyway, but a person might have.

The simulator's new refill failed in 6 of 400 seeds at first. In the two that we read, the node's 1.3 MB of pages were more than all the room that we had left it: simulated pages take none, so deleting the
old ones gave none. The fault now leaves their size free. It also showed a limit that is real: a checkpoint waits for the log, so a burst larger than all the room that is left stalls the node until space comes from outside.

## Room that the node keeps

**The ballast was not enough.** ext4 keeps 5% of its blocks for root, and a program of root's takes those too. What a plain user frees then only refills that share.
After one such fill of three volumes of 2 GB, each node had given up its ballast, 48 MiB were free, none of it usable, and 13 of 1,900 messages were received and deleted. On 2 TB, root's share is 100 GB.

**Decision.** The node owns what it needs, and overwrites it in place.

| Needs room | Now |
|---|---|
| The open segment, which was sparse | Every segment begins as a spare, and a spare has all its blocks: `fallocate`, so nothing is written twice. |
| The next segments | Two spares. The open segment may hold live bodies for days, so the other two take turns. |
| The checkpoint that frees one of those | The changes since RocksDB's last flush stay on the heap as one sorted layer, and are written whole to one of two allocated files. Rows that change again replace themselves, so it grows with the rows touched, and not with time. |

| Option for the checkpoint | Verdict, by reading |
|---|---|
| Allocate RocksDB's next files for it | It truncates each file that it opens. |
| Turn on its log, with recycled files | A file is recycled only after a flush. |
| Leave the changes in its write buffer, and only copy them to our file | A full buffer flushes by itself, fails, and then takes no more writes. |
| Keep each group's changes unsealed | No copy on the heap, but a start would have to hand them back to each group. |
| **A layer over the database** | Chosen. Normal reads pay one volatile load. |

The files are a new stored form, so they are written from version 9. Before that the log still has its two spares.

**Measured** on the same three volumes: all 1,900 messages and the purge, in two runs. In a longer one, 9,000 were received and deleted over several turns of the spares, and all nodes were killed while full. Once there was room, exactly the other 1,000 came.

**Costs.** A default node takes 224 MiB from its first start, where it took what it had written: the open segment, two spares and the two files. The smallest takes 28 MiB. While the device is full, the layer is a second share of changed pages on the heap, and is rewritten every second.

**Three slips.** The first build renamed a spare into a `log/` that did not exist yet, which the simulated disk allows. And it made the reserve at the first tick, so a fill just after the start found none. It also counted the spares as room, so a replica took bodies where it had been exhausted before, which `StreamWritesTest` noticed. `ReplicationTest` then saw room fall by a segment a tick late, so a spare is now replaced as it is taken.

**What is left.** None of these was tried on a real device.

- The layer is bounded, by the heap's share and its file. Past that, the log runs to the end of its spares and waits.
- A node that is pulling a snapshot has [unflushed batches](snapshots-on-a-slow-disk.md) that it can no longer name, and cannot spill until RocksDB has flushed once.
- A segment's new name can need a new block of `log/`, once that directory has outgrown its first.
- Each start takes a spare. Two within the seconds that it takes to free a segment can leave none, and the log then waits.
- ZFS and Btrfs do not overwrite in place. There the ballast is all that helps, as before.

**Tests.** `FullDeviceTest`, `PagesPropertyTest.soTheyDoWhileRoomComesAndGoes`, and the simulator's full disks, of which one in four now gives nothing back.
Two tests changed with the design: an idle node has three files in `log/` where it had two, and the writer waits only once its spares are used up.

## A start with no room

A start made new files for RocksDB and for `identity`, so a node that had gone on beside root's fill could not be restarted there.

| Needs room | Now | Not chosen |
|---|---|---|
| RocksDB's new manifest | It is opened read-only, and the layer above takes the changes. The first write that finds room opens it again. A view from before then gets its snapshot at that moment, since nothing has changed yet. | Keeping the reader open for old views: the writer's compactions delete files that it opens lazily. |
| `identity` | The old file stays, if it says the same. Otherwise the start fails, since damage must be recorded before the log leaves it behind. | Overwriting it in place, which a power cut can tear |
| A new segment | A spare, as before | Going on in the last segment. A torn batch's records there would pass their checksums under a new header. |

**A wrong guess** was that the spares were ready for this. In 6 of 8 seeds a power cut took their room or their names, which nothing had synced. They are synced now, and are made on the housekeeper so that no commit waits for that.

**Measured** on three ext4 volumes that root had filled, with all nodes killed four times while full: 1,900 messages were received and deleted, exactly 100 were left, and the purge worked. Once there was room, sends resumed with no restart. One run.

**Tests.** `FullDeviceTest.nodeStartsAgainAndAgainOnADeviceThatGivesNothingBack` failed before. `NoSpaceTest` has the reopening, on real files.
