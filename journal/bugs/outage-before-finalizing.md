# Before finalizing, an outage still dropped new sends

**Fixed in part.** It follows [two ages for a dedup ID](../two-ages-for-a-dedup-id.md), whose readings only version 9 may log.

**Found by** its author, and measured by a tester (a model) on three real nodes that had rolled from the release of format 8. After a full stop of 160 s, sends got a 200 and an old ID until 461 s after its first use: 1,710 of 2,609 calls.
The manual said that finalizing ends this. It did not for the keys from before: finalized first and stopped for 140 s, they swallowed until 443 s.

**Fix.** A key with no reading is at least as old as the proposer has had it. `UnreadKeys` notes how far the cluster clock leads each applied entry. At a start, the date of the log's last file gives the same for all that is on disk.
So it also covers data that the old release wrote and left. Nothing is stored or sent. With it, none of about 1,400 calls was swallowed after a stop of the old release for 210 s, nor with two nodes down for 160 s.

| Option | Why not |
|---|---|
| Refuse every key from before a restart of all nodes | No resend would get its ID across the shortest restart, which is a promise. |
| The epoch's wall time | The log time at which an epoch began is not kept. |
| `KeepTime`, which format 8 has | It sees no restart of all nodes, and feeding it wall time could end long delays early. |
| Hiding a reading in an old entry, such as the floor of a subject that no queue has | It is a new form in all but name, and misses the old release's keys. |
| Notes only while the version is 8 | Built first. A follower that applied a key just after finalizing had no note of it. They are now taken always: one read of a clock for each millisecond of the log. |

**Cost.** Log time can run for 20 s after the last entry, and a file's date does not say whether it did. So a restarted leader begins its 503s up to 20 s early, for such keys.

**A set clock passed for an outage.** Seeds 4020218, 4020222, 7020157 and 7020242 failed `KEEPS_SERVING`, and all for one cause. A node's wall clock was behind when it stopped and right when it started, so its log's date made the stop seem hours long.
Once it led, each resend of an older key got 503. The machine's mark now also holds the cluster's clock at its last note, which dates the log for as long as some node has kept that count.
After a reboot, or a restart of all nodes, only the file's date is left. A clock that was behind and a short stop then look just like a right clock and a long outage, so the resend is refused. The middle wall clock does not help: it is right in both.

**That date outlived a spell on the last release,** which writes the log and takes no notes. In `rolling-upgrade` on a busy machine, a node that had gone back for 78 s took those for an outage, and refused resends of about 210 s.
A note now dates only a log that ended within 5 s of it, and otherwise the file's date counts. `MarkTest` guards that. We found the cause by reading and by the run's times, and did not repeat so slow a run.

**A second restart hid the outage,** since it renewed the file's date. So did a catch-up that followed the outage.

| Option | Result |
|---|---|
| Refuse a key from before a full stop that this process has not seen. Its epoch's serial numbers show one, in format 8 too. | [Built](refusing-after-unseen-stops.patch). It loses nothing, but resends got 503 in 17 of 100 upgrading seeds, so their checks had to be eased. It also missed a majority's outage that a restart followed. |
| **Each checkpoint saves the replica's notes in a local row** | Chosen, though it is a new stored form before finalizing. No check changed. |

The lead of real time on log time never falls, so an older note is a safe bound. That covers keys since the last checkpoint, entries of an earlier term, and a row that a return to the old release has left stale.
Two guesses were wrong. To call a clock that was set back "unknown", as version 9 does, refused resends after restores. And to take the greater of the row and the file's date kept the file's dependence on one wall clock: seed 7020236.
Where most clocks are behind as all nodes stop, and right as they start, that still looks just like an outage, and resends get 503. Seed 4020280 fails so, the only one of 115 upgrading seeds. Two of its three clocks had jumped.
Seed 7031606 needed only one clock of five. It fell behind 1 ms after all nodes had started, and its node saved a row whose reading had that clock alone, probably before any peer was heard. All nodes restarted again with right clocks, and that node came to lead.

On three real nodes, the release of format 8 opened disks with that row, gave resends their IDs, and `shard verify` agreed.

**A snapshot hid the outage too.** A tester (a model) found it on three real nodes. One was down while an ID was used, and caught up by a snapshot after a full stop. The next entry that it applied dated every key in that snapshot.
Once it led, new sends got the old ID 365 to 402 s after its first use. A snapshot's keys now take the last lead before it, as entries of an earlier term do. `beforeFinalizingASnapshotNeitherHidesAnOutageNorRefusesAResend` failed without that.

**So did a pause that the term outlasted.** A follower that had been away dated the keys from before it by their arrival, since their term had not ended. `Absence` now tells which entries were committed while it was out of touch, and those count as late too.
Only the first word of a new term marks any, or resends that follow a long outage would get 503 once the lead passes on. The four cases of `beforeFinalizingALeaderThatGotTheKeyAfterAPauseOfAllRefusesIt` failed without it. This was seen only in simulation.

**Open.** The age is the proposer's own. In each pair below its disk, its clocks and every frame of version 8 are the same, so a refusal in the first is a refusal of the resend in the second.

| The ID has expired | It has not |
|---|---|
| The proposer was emptied or is new to the shard, and got the key in a snapshot after the outage | It got a key that was stored just now |
| The disk has no row, and the old release has restarted on it since the outage, or a copy has lost its files' dates | A short stop as much later |

A peer may know better, but has no frame to say so in. A sleep of all machines is not counted either: only wall clocks see it, and a step of theirs would then refuse resends. All this ends 315 s of log time after finalizing.

**Tests.** In `ReusedDedupIdTest`, the six cases of `anIdFromBeforeFinalizingThatExpiredInAnOutageIsRefused` and the three of `beforeFinalizingAnOutageNeitherRefusesAResendNorHidesItsEnd` failed before. So did `beforeFinalizingASecondRestartDoesNotHideAnOutage` and `beforeFinalizingALeaderThatGotTheKeyAfterAFullStopRefusesIt`. `beforeFinalizingAnEmptiedReplicaDoesNotHideAnOutage` is expected to fail. `beforeFinalizingAWallClockThatWasBehindAtARestartRefusesNoResend` guards the mark's date, as the four seeds do, which failed without it. The random simulator reuses IDs only on version 9.

## Seeds 7061138 and 7041711

Both failed `KEEPS_SERVING`, on `bc739198` and `7adf03b6`: a resend got 503 before finalizing, after several clocks had jumped. In the first, two of three wall clocks were 7 and 8 days behind when the leader noted the time for its keys.
It then restarted, which set its clock right, and the middle clock was suddenly 7 days later. A restarted node has not watched the clocks, so it cannot tell that from a sleep of all machines. One node's restart is therefore enough.

In the second, the clocks of nodes 1 and 2 had jumped forward, 2 s apart, and node 3 restarted 3 s later and came to lead. Its disk and every frame that it has had since are the same in both of these:

| The ID has expired | It has not |
|---|---|
| All machines slept for days while node 3 was down. One clock was set right as they woke, one too far, and node 3's not yet. | Two clocks jumped, and the restart took 22 ms. |

Ignoring backward steps in the note would end the refusal. But a clock that stays a minute behind would then make a later outage look a minute shorter, and a new send would be dropped. So the 503 stays. Reasoned only: a peer that has watched throughout could vouch.

The first is now shown by `beforeFinalizingMostClocksThatWereBehindAtARestartRefuseNoResend`, which is expected to fail.

## With format 10

Version 8 is no longer written, so all this concerns only IDs from the five minutes before a migration's stop. The tests' names now begin with `withAnOldId`.

The first of the open pairs is decided on the side that loses nothing: a replica with no note of its own takes keys that come late as possibly expired. `withAnOldIdAnEmptiedReplicaDoesNotHideAnOutage` passes. The cost is 503 for such resends, if a replica that was rebuilt in those minutes comes to lead.

The second pair remains: the old release restarts after an outage, and is stopped and migrated within what is left of the five minutes.
