# The independent check of 0.4.0

**No acknowledged message was lost, doubled or changed, and no answer was wrong.** No bug was found, so no code changed.

## The problem

HTTP/2, cold files, replicas that vote before they have their bodies, added shards and backups had each been checked, but never all in one record of clients' calls. Bugs lie where features meet.
And the simulator has one thread, so it cannot see a data race such as the one that stopped a node on a view of the catalog.

## The promises

| From | Promise | Judged by |
|---|---|---|
| The brief | An acknowledged send survives a minority's crash and a restart of all | Each is deleted, purged or listed at the end |
| | One message and one ID for a dedup ID, for 5 minutes | Resends after 0 to 298 s, and answers that the client drops |
| | One valid receipt, and a stale one is refused | Old receipts are used again |
| | Nothing returns after a delete or purge | Every receive, read, listing and search, on any node |
| | Counts and listings have every acknowledged send | Bounds from the calls around each |
| | No answer without a majority, and other shards serve | Calls to nodes that are cut off, and to the rest |
| [The guarantees](../docs/guarantees.md) | All 22 of the table. They add bodies, timers, refusals, FIFO order, dead letters, redrives, calls by ID, topics and changes. | A rule or several for each |
| [Backups](../docs/operations/backups.md) | A restored site has each message of its cut once, and gives out no ID again | The same clients go on there, in the same record. Only answers from 0.5 s before the cut until the site's death count as unknown. |
| | A queue in the backup is as its cut or purge found it | `ReadQueueBackup`, against what was surely there and surely gone |
| [Upgrades](../docs/operations/upgrades.md) | A roll from `641eee0c`, and back before finalizing, keeps all of these | The same rules, and equal replicas at the end |

## What ran

The recorder and the checker are those of [the earlier checks](checks-of-the-fixes-after-0.3.0.md), extended by someone who wrote none of the product. They share only the disk's and clock's shim with its harness.
Three to five real nodes shared five cores, most with four loops, 2,048 MB and an ext4 volume whose power can be cut. Two clusters often ran at once, on a machine with a load of 50 to 130. So safety was judged, and speed was not.

| Build | Run | Attempts | Episodes |
|---|---|---|---|
| `77933d3e` | Up, back, up and finalized, and then all features, with TLS | 188,054 | 22 |
| | Changes of the catalog, lost majorities and two restores, with TLS | 108,710 | 11 |
| | Pulls of 600,000 messages over a slow link as leads change, with TLS | 60,258 | 11 |
| `c8745604` | The upgrade, and all features | 129,483 | 17 |
| | Chains of dead letters, calls by ID, jumps of clocks and two restores | 120,074 | 11 |
| | An accepted loss, and nodes that join, leave and are replaced | 120,999 | 9 |
| `dc0eb2d4` | The upgrade, and all features, with TLS | 128,599 | 17 |
| | Disks of 400 MB, with TLS | 73,245 | 11 |
| | All features, with calls by ID | 85,777 | 8 |

An episode is a fault, several at once, or an operator's step. The faults were kills, pauses, cuts, wipes, old disks and power cuts.
Eight whole runs on earlier builds of 0.4.0 had 965,263 attempts and 126 episodes, with full disks and damaged files too.

The nine runs above had 1,015,199 attempts and 348,739 messages. The records and the nodes' metrics show that they reached each feature:

| | |
|---|---|
| HTTP/2 | 362,077 answers, half of them over TLS |
| Cold files | 63 to 247 MB on a node in each run |
| Filling replicas | 15 wipes with a second fault as soon as the node voted. In 9 it still lacked bodies. |
| Added shards | 12, each amid a fault. In each run the new queues stored messages there. |
| Backups | 10 restored sites, on which 69,501 messages from before the cut were seen. 159 queues were read from the backup. |
| Several loops | On more than one thread in 6,571 of 6,958 samples |
| The rest | 119,081 FIFO messages, 24,707 dead letters, 54,740 copies from topics, and 3,698 answered purges |

**After the last fix,** on `a35e4be2`, there was time for two short runs, of 78,885 attempts and 13 episodes. One had an added shard, a wipe, drains and a restore, with TLS. The other had the upgrade, an old disk, a drain and a removal.
Both held, with alarms only of the documented kinds below. Neither had a second fault while bodies were still missing.

**Races.** 48 clients made some 40 kinds of changes and listings at once, while `tideq bench` kept the loops on several threads. In three runs, of 155,520 calls, there was no 500 and no exit.

**The checker can fail.** It reported each of 18 wrong answers that were planted in a record, such as a cold message that the restored site lacks. That was shown before its last change, and after it.

## Alarms

| In the nine runs | Cause |
|---|---|
| 493 doubled sends | Retries with neither ID, as documented |
| 2,937 503s after the accepted loss | Possible resends, for 315 s, as documented |
| About 400 other 503s | Doubtful retries, dedup IDs from before finalizing, and calls that were held up or looked late. All are documented kinds. 15 were told only by their text. |
| 89 timeouts of the client amid planned work, and one slow poll | 52 gave up within the 3 s of a queue's re-creation. The rest are put down to the load, and were not traced. |
| Two logged errors | Removed nodes, which say so |

**Three alarms were the checker's, and it was changed.** Two rules counted a copy or a redriven message that only undone calls had shown, as a double of the one on the restored site. A third did the same with a task's count.
Each case was traced first. It also no longer judges a cut's time after all clocks have jumped, which the manual says misdates cuts.
Two further runs were ended early for faults of the recorder, and have no verdict.

**An old lead is traced:** at the limit of connections [a slow send is cut](bugs/leaver-cut-in-a-call.md), as in the last release.

## Not checked

- The backup's store was a directory, and never failed. No client went through the balancer, and none was a stock SDK, but in the test of the limit of connections.
- `tideq salvage`, cold copies, long delays, quotas, and a loss that undoes sends.
- A restore amid a change of the catalog, or of a cluster whose nodes had changed. Changes paused before each site's death.
- No sample showed a full node on the final builds, so copying on one, which changed late, was not shown to be reached.
- The pulls went on as leads changed, and five began anew. No log shows that one went on from a former leader.
- On these starved cores a rolling restart of four nodes took 204 s. `can-stop` now also waits for a node that takes its leads back.
- Rules compare intervals, so a wrong answer that some order of overlapping calls explains would pass.
