# A checkpoint's rows in arrays

**Decision.** A changed page is copied once, into an array that the next checkpoint uses again, and goes from there to RocksDB through a native buffer.

## The problem

Once claims and deletes allocated nothing, a profile showed about 2,200 bytes for each message in storage, over three nodes, for pages alone. The whole
product was to allocate 1,000. A page was copied by its owner, put in a tree under a new key, packed, unpacked into three objects, and copied again
for RocksDB, which takes only whole arrays. We had taken this for rare work. With 60,000 queues and a checkpoint every 5 s, it happens about as often as a message.

## What we chose

`PackedRows` appends keys and values to one array, and finds them by hash. It sorts only when a scan asks, and the checkpoint sorts its own copy of
the row numbers on the worker, so no loop pauses for that. It replaces both the tree and the packed form, and holds no references, so
[the old tree's trouble with promotion](garbage-collector.md#shorter-pauses) goes too.

- **The spare array is held weakly.** Held strongly, each group would keep the size of its largest checkpoint for ever. Without it, each
  checkpoint allocates all its bytes. A node that allocates little collects rarely, so the array is mostly still there.
- **Reads give copies,** since the array is used again. They are the rare case: hot pages are in their owners' caches.
- **A page written again leaves its old bytes behind.** A full disk can hold checkpoints up for long, so the array is compacted when half of it is such waste.
- **The hash is seeded,** because tenants choose some of the catalog's keys.

We thought of keeping the tree, with an array only for the rows that a save writes. A save also reads, and the two would have had to be merged.

## Numbers

The storage package's bytes for a message over three nodes, at 6,000 a second over 60,000 queues. The log was rebuilt between the two runs, so only
the frames that handle pages are counted.

| | Bytes |
|---|--:|
| Before | 2,200 |
| After | 310 |

Of the 310, 175 were arrays growing. Other layers still allocated 40 KB a message then, so collections were frequent. A backlog that evicted pages
between checkpoints showed 350, since the rows for those started empty each time. They now get the other spare array, if they needed as much in the last period.

## Checks

`PackedRowsTest` compares it with a sorted map. `LocalDiskTest` takes empty and large values and deletes through four checkpoints of a real RocksDB.
