# What the harness and the simulator left out

**Fixed, but for the loss of a device's own cache under the `O_DIRECT` log, which takes other hardware.**

**Found by** independent testers, whose scripts showed kinds of bug that no scenario or seed could meet.

| Left out | Now | Seen to fail on |
|---|---|---|
| Clients that give up, doubtful and absent IDs, lost closes | `late-attempts` | 0.1.0: a late send, heartbeat, purge, creation, setting and tag all acted |
| The same under recorded traffic | `impatient-clients` | 0.1.0: `ONE_ID_PER_SEND`, 15 times |
| Replayed and named receives | Stories of `late-attempts` | Not shown |
| Retention | `retention` | Its first run found [a start that failed](start-deleted-its-library.md) |
| Quotas | `spent-quota` | Not shown |
| `vote-for-shorter-log`, which `rolling-kills` missed | `lagging-candidate` | That planted bug |
| `swap-without-revision`, which `contended-receive` still misses | `expiry-race` and `impatient-clients` | That planted bug |
| `shard delete-lost` with a body to delete | `LostBodyTest`, on three real nodes | Not shown |
| An accepted loss | Seeds from 3,000,000 | `salvage-overtakes-moves` in 7 of 300 seeds, `salvage-leaves-no-heir` in 10 of 30 |

**The first stories of a loss caught neither planted bug.** Moves take milliseconds, so none was under way as the disks went, and a task that failed lost nothing.
The disks now go just after a burst of moves, and a task must not lose its destination. Those seeds then found [a duplicate](second-acceptance-revived-messages.md).

**Power cuts under `O_DIRECT`.** In one run outside the suite, three nodes each had an ext4 on a loop device, and had their logs open with `O_DIRECT`. A cut shut the file system down with no flush (`EXT4_IOC_SHUTDOWN`), and killed the node.
There were ten cuts, five of all nodes, amid sends, deletes, dead letters and redrives. Of 63,470 acknowledged sends none was lost or came back, leaving out 409 whose delete had no answer.
Such a cut loses the page cache and what the file system has not committed. It keeps each direct write that reached the device, so a missing sync of those shows only in the simulator, whose disk loses them.

**The warm-up** is not a blind spot: `RehearsalTest` and `WarmUpTest` run it, and stop it at several points. No scenario aims at it, and no seed names a node as gone.

**Cost.** Five small scenarios add about four minutes of one cluster to the test suite, and 100 seeds about ten seconds.
