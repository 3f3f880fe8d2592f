# An entry is encoded once

**Today.** The leader encodes an entry into one pooled array. Those bytes are the record in every replica's log, the
entry in an append, and the command that the machine reads in place. Nothing is allocated for an entry, an append,
an acknowledgement or a sync.

## The problem

In the main job Raft allocated 4,200 bytes a message over three nodes, and storage 3,600. An entry was a record, a
stored record, a location, a list element and a part of a message record, on each replica. The profile of the time was
flat, with one exception: noting a peer's stamp took an eighth of Raft's samples, in a map of boxed numbers.

## What changed

Bytes are a message's, over three nodes, from a sampling profiler. All changes were made together, so each row is what
its call sites allocated before.

| Change | Bytes before |
|---|--:|
| A cached record is checked in the loop's scratch array, and read there | 2,500 |
| One encoded form, with a reused view (`Entry`) | 1,440 |
| `Append` and `Ack` are one reused object each, for a whole loop | 1,710 |
| A record's header and checksum are made in reused memory | 580 |
| A sync is matched to entries by address | 440 |
| Proposals wait in pooled slots, and the machine answers its own waiter | 430 |
| The writer reuses its batches, buffers and tasks | 330 |
| Bytes in flight come from running totals in the window; followers lie in an array | 220 |

Raft now allocates 44 bytes a message at 6,000 a second, for heartbeats and checkpoints, which do not grow with the rate. The log
allocates none that the profiler saw. What storage has left, about 290 bytes, is checkpoints and reads of pages.

**We have not shown that Raft's own time fell.** It was 24 of 632 µs at 10,000 a second, and then 34 of 551 and 22 of 604 at 6,000, on a machine
whose load varied. No method has over 9% of it now. We take the rest to be the first touch of each of a group's twenty objects.

## Where unapplied entries lie

The options were reasoned about, and only the last was built.

| Option | Verdict |
|---|---|
| In the log's cache | It is off the heap, and a slow group's entries can leave it. Each would be copied back to be sent and applied. |
| One growing buffer for each group | A machine may propose while it applies, and growth would take the bytes from under it. 64 groups would each keep their peak. |
| **An array for each, from the loop's pool** | The last array given back is the next one taken, so all groups of a loop share a few warm ones. |

The price is that arrays come in powers of two. The budget for unapplied entries is charged what they take, so a group
can be `BUSY` with as few as half the entries that it held before.

A command is first encoded into the loop's scratch buffer, because its size decides whether it is taken, and several are taken
together or not at all. That is one more copy within the cache, and it makes local and forwarded proposals one path.
So Raft and the log copy a body ten times: three on the leader, once for each link, twice on each follower, and once to read it back.

## Followers store the leader's bytes

A record says how much was committed when it was written, so that a replay can apply as it goes. A follower used to put in its own figure.
The leader's is as true: whoever holds the entry holds all before it. The stored form did not change.

The checksum could travel too, since only its last step depends on the address. We left it: a follower would then make
durable what it had not checked, and all four passes over a body take about 1 µs of the 604.

## Syncs by address

A group used to register a task at the end of each turn, with a counter to tell if its entries had been replaced meanwhile. It now
waits for its oldest unsynced entry only, and then counts all that end below the synced address. A replacement has a new address, so
it cannot be mistaken. One case needs care: followers can commit so far past a stalled leader's disk that the entry has left the window.
The awaited index is therefore kept, and falls when entries are removed.

## Work that no longer runs

- A follower acknowledges in the sync's callback, with no task at the end of the turn.
- An acknowledgement counts majorities only while entries or rounds are open, and schedules no sending unless something is owed.
- Whether a link's greeting is stale is worked out again only after news of another run of that peer.

The commit index already rode with the next append or heartbeat. Forwarded proposals, heartbeats, entries for a lagging follower
and failures still allocate.
