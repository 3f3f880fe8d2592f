# Missing bodies

**Decision.** A replica records each live body that it lacks as a durable *gap*, and asks every node that runs the shard until it is filled. Before a move
goes on, each replica that stays reads all its bodies from the disk, and the old one leaves only when it has nothing that they lack. The scrub is paced to read every body within two days.

## The problem

One bit was flipped in one body on a leader, and the three nodes were then replaced by the book. The good copies went 2, 1, 0, while `status` and `shard verify` saw nothing.

| Cause | Now |
|---|---|
| A newcomer knows no members until its snapshot is loaded, so it asked only the donor | It also asks the nodes of the placement |
| The donor answered "lacking", and did nothing about it | It records the gap, and mends it |
| After three denials the snapshot went on, with a line in the log | It still goes on, with a gap |
| A move looked only at Raft, which counts entries | `CopyGuard` asks the replicas about their bodies |
| `verify` hashed the index alone | It reads the bodies too |

Two more were found in the code. The scrub read through the log's cache, so a good copy in memory hid a bad one on the disk. And its pace was fixed at a batch
in 10 s. By arithmetic, a replica of 75 GB at 512 KB a batch took 17 days, which is more than the longest retention.

## Why 100,000 clean seeds missed it

- Every check was made from the clients' side or from the hashes. A read needs only one copy and repairs as it goes, and the hashes leave bodies out.
- Bits were flipped at random places, and the loss needs an old, unread, uncached body on the donor and then three moves. A storm lasts 8 to 25 s.
- We had accepted "damage that nobody has read is a lost copy" as an edge, and shaped the faults to stay clear of it.

The simulator now damages old live bodies on purpose and drains their nodes. Afterwards every voter must read every live body from its own disk, unprompted unless
that disk was damaged. 400 seeds damaged 500 copies and read 372,004, with no failure. The old behaviour, planted as `newcomer-lacks-body`, fails 5 of 300 seeds.

## Options

These were reasoned about, not measured.

| Option | Why not |
|---|---|
| Only ask every member | It mends the case that we saw, but not a member that is away just then |
| Load no snapshot until every body is there | One lost body would keep the replica out for ever |
| Make a replica with a gap suspect | Its log and votes are sound. One body lost everywhere would close the shard |
| Check only the newcomer | The number of good copies could not fall, but a bad one that stays would still count, and a new disk would go unread |
| Wait for a dead node that may have the last copy | Every other message would stay a replica short. It takes two damaged copies and a dead node to lose by not waiting |
| Wait for a replica that stays and is down | A shard makes one move at a time, so that node could never be replaced |
| Keep gaps in the replicated state | Damage is local, and must be recorded with no leader too |

A move does not ask whether a body is lost, only whether the *leaving* replica has said that it lacks it. So a lost body holds up nothing, and no silent third node can.
A repair counts only after a checkpoint, or a power cut could undo it once the old replica has gone.

The scrub spreads a pass over 23 hours. For a full node of 0.9 TB that is 11 MB/s by arithmetic; half the window would cost twice that.

## What it costs

One run, with 200,000 bodies of 4 KB under traffic, on 32 cores at a load of 50 to 85: a move took 57 s, of which the newcomer's reading back took 22. `verify` took 18 to 22 s.
It was not measured on a quiet machine, nor was its effect on calls. An append or a release pays one comparison while there is no gap.

## Wrong turns

- The walk of the live index must take the subjects' tails first, or a tail that closes meanwhile is missed twice. Using that order for snapshots too fetched the newest
  bodies first: 1,017 copies where `RepairTest` allows 1,000. Snapshots keep the old order.
- Each pass at first forgot who had denied a body. A lost body then turned back into a missing one whenever a node was silent, and `can-stop` counted no replica as a copy.
- `damaged-moves` at first gave `verify` the 15 s of an ordinary call, and so failed at full size while every `verify` succeeded. It now waits ten minutes.

## Half a minute of 503s

One full-size `damaged-moves`, on an overloaded machine, refused calls for about 30 s before its first drain. We have not reproduced it, and read the code for a cause.

| Suspect | Finding |
|---|---|
| The hurried scrub | One batch of reads in 20 ms, and no writes. |
| A damaged donor | No move had begun. |
| The harness | It reads and counts all of 800 MB of log four times just then, in the clients' process. That adds load, but makes no 503. |
| **Copying** | One bad read has its whole segment evacuated, and the scenario damages every segment. Evacuation and mending went on until the log was backed up, which is the very test that refuses sends. On a disk slower than its reads, they would hold the log at that mark. |

Both now wait for each batch's sync. That was a real fault, but we cannot show that it was the one seen.

## Cold pages

Nothing read the pages of a backlog that lay still, once the database was too large to check at a start. Damage could so gather on all three nodes, until a drain met it everywhere at once.
`PageScrubber` now scans the whole database once a day, a slice a second. RocksDB's own `verifyChecksum` also covers filters, but cannot be paced, and would read gigabytes in one go
beside the log's syncs. A bad filter holds no data, and stops the node when it is read. The scrub's cost was not measured: by arithmetic it reads 230 KB/s for 5 GB of pages.

## Deleting a lost message

A delete needs a receipt, and no receive can claim a message without its body. So a lost one held up its FIFO group until it expired or the whole queue was purged. `tideq shard delete-lost` now removes it.

| Option | Why not |
|---|---|
| Drop it once every replica lacks it | A read can fail for a while, and a node may return. It would also let a group go on past a hole that nobody has agreed to. |
| Deliver it with an empty body | A worker would take it for the message. |
| Let tenants delete by ID | That is a way to take a job from under its worker, for a case that needs three damaged disks. |

The state leader walks its own gaps, and only while every other replica has said that it lacks them too. It claims each visible message and then finishes it: views know no step from waiting straight to finished.
Only story tests cover it, since the simulator never damages every copy.

## Deleting them while the lead moves

`LostBodyTest` failed in one of four full runs: `shard delete-lost` got 503 just after a restart, when leads are handed back. In simulation a hand-over in the first 21 ms gave that refusal eight times of eight.
The command asked one leader once, and took any interruption for a doubt.

Asking again whatever had happened would be safe, but could print a count that is too low. So a leader now says whether it finished, was interrupted with an exact count, or is in doubt, and only the second is tried again.
Our first version tried until the command's time was up. An older test then saw the last attempt delete a message after the command had been refused. Attempts now begin only in the first half of that time, and each order lapses with the command.
