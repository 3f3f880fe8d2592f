# Appends with nothing allocated

**Decision.** A message is read in place, first from its caller's bytes and then from the log. The stream keeps its pages and its stored form, and one entry for each message.

## The problem

At `ff4eea3` the stream allocated 4,200 bytes a message over three nodes. 2,560 of them were one more copy of the body, made to put a 35-byte head before it. The rest were records
that wrapped a key three times (`Key`, `Scoped`, `Command.Append`), lists for batches of one, and the cells of index pages, which grew by doubling and were dropped when emptied.

## What was done

Bytes are for one message over three nodes, from an allocation profile under the main job.

| Change | Gain by itself |
|---|---|
| The caller writes the command's tail, and `Append` is a view of it that Raft copies once | 2,560 bytes, and one copy of the body |
| A key that the index shows to be new is added from primitives. Only a suspected repeat makes objects | With the views and the pooled waiter, about 1,000 bytes |
| Cells come from a pool, and go back when their page empties | 240 bytes. The next page gets memory that is still in the cache |
| Rows are written to the checkpoint from reused encoders | Up to 430 bytes: keys 180, dedup rows 125, other rows 125 |
| The newest serial base is a field of the subject | Three dependent loads an append. Not timed |

## Overlapping the misses

With nothing allocated, applying a message still took 23 µs over three replicas, in a profile of 266. An append follows about five pointers from its shard to its cells, in
two tables, and reads one slot in each slice of the dedup index. On these virtual machines a miss that waits for the one before takes 180 ns, and one that does not takes 12.

| Change | Gain by itself, µs a message |
|---|---|
| A new location page is not looked up in RocksDB | 3.4. It was one message in thirty, and a look-up is some hundred misses. |
| `Prefetcher` reads each level of pointers for a run of commands, and an emptied page keeps its smallest array | About 4. Applying now takes 11, and reading ahead 4. |

A snapshot's bodies arrive before its index, so a page can exist ahead of the last message. A row says when none does. Format 1 lacks that row, so an upgraded replica
looks pages up until it has started empty or taken a snapshot.

We expected three times as much from reading ahead. A leader's runs are two or three commands long, so it pays as much as both followers together. And a look-up in a map
branches on what it has loaded, so few of them overlap.

**What is left** is 15 µs, where the skeleton has 3 to 5 for all its tables: 4 in the dedup index, 4 in finding rows, and the rest in pieces under one. With 60 queues on three shards,
where no row is cold, the stream still took 12 µs before these changes. RocksDB's compaction adds 3 to 6. Storage's own 6 µs are mostly the copy into the log's ring,
whose floor is about 110 lines at 12 ns, and checksums.

## Not built

- **Several sends in one entry.** A shard sees about two sends a turn, and a body must be its record's tail to be evacuated and repaired. It would change the stored format to save little.
- **One row for a message's index entry and its location.** It would save two of about nine cache misses an append. But the index is replicated and hashed, and the locations are one node's own,
  so snapshots and pruning would have to take rows apart.
