# Markers of deleted queues

**Decision.** A deleted queue's marker is never removed. It is archived, so that no start reads it, and its bytes count among what its tenant holds of the disk.
Near a full disk the largest holders are refused new queues as well as sends.

## The problem

Listing every budget left one row with none. A marker is what refuses a late call, and a client could make any number. Each start loaded a view for each,
and no tenant answered for their bytes. We found this by reading. The simulator's runs delete too few queues to show it, and no answer was wrong.

## Options

Only the last was built, and none was timed.

| Option | Verdict |
|---|---|
| Remove markers below a horizon from the catalog | It would stop a late `Configure`. But see below. |
| Remove them after some time | The same, and nothing bounds the age of a suspended node's call. |
| A quota of deletions | It stops an application that makes temporary queues, on an empty disk. |
| **Archive them, and charge them as disk** | No row is lost, so every call gets the answer that it got before. Nobody is refused while there is room. |

A horizon is not enough. A source that repeats a move asks the deleted target whether the message arrived, and only the target's row for that source knows.
Without it, "no" makes the message visible again although it was delivered from the target, and "yes" loses it. So the horizon must also wait for every
source's open moves, on all shards, some of which may be down. That is a protocol of its own, with a new command in each store.

## Archiving

A start lists the state store's spaces to find cleanup that is owed. So a queue is archived only when nothing is: the leader's own replica has the seal, no body and no record.
An archived row moves to a key range that listings do not scan. Followers forget a deleted queue without waiting for that, or the markers of 0.1.0 would fill their heap.
They remember only that they did, and list again when they come to lead.

## Charging

A counter in the deletion's own write would make a tenant's deletions conflict. So the catalog's leader counts them, and writes the sums about once a second.
A crash loses the last second's. The caller's node judges, by the room that one of its replicas knows a majority to have, so one full disk refuses no queue.
That needs no call between nodes. The first 1,000 markers skip the check, so that most tenants can still make a queue when the disks are full.

The charge of 160 bytes is the rows' keys and values by arithmetic, rounded up. At that rate a million temporary queues a day cost 58 GB a year on each of three nodes.

Our first test made temporary queues until it was refused, and after 80,000 markers it had not been: simulated pages take no room on the simulated device.
The test now shrinks the device itself. So the real size of a marker is unmeasured.

## What is left

- Nothing gives the bytes back. A tenant that is refused for its markers needs more disk. The count stays with the account if the tenant is removed.
- Markers from 0.1.0 are archived but not charged, since their tenants are not known. Nor are the rows that moves leave at their targets.
- A node that holds no replica, such as a drained one, cannot judge and admits every queue.
- A snapshot, and a pass of the scrubber, still take longer with more markers.
- If an accepted loss takes a stream back to before a deleted queue's release, and the state store has archived it, those bodies stay on disk.
