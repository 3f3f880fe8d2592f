# State writes in place

**Decision.** A turn's writes are encoded once into a reused batch, applied straight from the log's bytes into their pages, and answered through
reusable listeners. A space holds its newest page itself. The stored format has not changed.

## The problem

A claim became a `Write`, three encoders, a second `Write`, two `Revisioned`s and an outcome, and its record was decoded about ten times. That was
3,100 bytes for each message over three nodes. Finding a record took the map of spaces, the space, the page and its array, one miss after another.
And a queue's first claim read RocksDB on every replica to learn that its space was not there.

## What we chose

- **The space is its newest page.** When a later page is wanted, the contents move to a page object of their own. That happens once in 32 messages.
- **A word of the slots in use.** A create learns that its key is free without reading the page, and writes at its end.
- **Older pages go first.** At 100,000 messages a second a shard fills 100 pages a second that nobody reads for five minutes. They used to stay
  until the cache was full, which by default is 256 MB over 32 shards. Now they go at a checkpoint if they were not used since the last, and their arrays are used again.
- **A filter of the spaces on disk,** filled by the listing that each start makes anyway. A bound on the highest stored space was the first idea.
  Unloading one deleted queue would have lifted it above all the others.
- **Whole pages are retired unread.** A page may hold a pinned record, so each replica used to read it first. A space now remembers the last page
  that can hold one. That is not stored: after a load it is simply the last page. Letting the leader vouch for the range would have
  needed a new command, and have taken the check out of the store.

Not changed: the leader still reads each record once, to learn its age. Marks of how far a queue had come at each minute would save a read for
32 messages, at the cost of a ring for each queue that every failover empties.

## Numbers

Bytes allocated in the state package for a message over three nodes, at 6,000 a second over 60,000 queues:

| Step | Bytes |
|---|--:|
| Before | 3,100 |
| Writes and reads in place | 490 |
| Pages handed to [the checkpoint](checkpoint-rows-in-arrays.md) without a copy | 120 |

The rest is spaces and arrays for queues that get their first messages, which most of the tail still does in a run of 40 s. The largest item
left in the package's CPU profile is the one probe, with a quarter of its samples.

After 345 s at 4,000 a second, with records being retired, the package allocated 16 bytes a message, which is one sample. The queue package
allocated 65, all in cleanup. The sweeper, with its search for records, had 0.7% of the node's CPU samples, and applying the retirements 0.5%.

**What a page costs is set by the checkpoints.** They come every 5 s. At 6,000 a second about every third message is then the only one of its queue
in a checkpoint, and costs a page's write on each replica. That figure is worked out from the load's distribution, not counted.

## Checks

`RecordsTest` gives the same 50,000 writes to a replica with a large cache, and to one with two pages that unloads and restarts. Their outcomes and
their rows must be equal.
