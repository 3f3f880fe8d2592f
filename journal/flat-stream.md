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

## Not built

- **Several sends in one entry.** A shard sees about two sends a turn, and a body must be its record's tail to be evacuated and repaired. It would change the stored format to save little.
- **One row for a message's index entry and its location.** It would save two of about nine cache misses an append. But the index is replicated and hashed, and the locations are one node's own,
  so snapshots and pruning would have to take rows apart. The look-ups in `RowCache` are still the stream's largest item, a quarter of its time.
- **Skipping the read of a location page that cannot exist.** It costs a RocksDB look-up for every 64th message and for a queue's first. A snapshot's bodies arrive before its index, so a page can
  exist ahead of the last message, and knowing otherwise needs a durable mark that format 1 lacks. In a short run at a low rate this looks like 13 µs a message, since nearly a third of the messages are their queue's first.
