# One log for all groups, which is also the body store

**Decision.** All of a node's groups append to one log, and a body stays where it was first written. The writer now [lingers](the-cost-of-a-sync.md) under load.

## The problem

A node takes up to 400 MB/s of bodies for dozens of groups, and the goal is at most 1.2 disk bytes a
body byte. In our trial of Raft libraries, a log per group in RocksDB wrote 2.0. A log per group
also means a sync per group.

## What we built

All groups append to one log, and a body stays where it was first written. Groups count the bytes
that they retain in each segment. Dead segments are freed whole, and a group copies its survivors
out of mostly dead ones.

- **One batch on its way at a time.** The writer takes all that arrived during the last sync. There
  is no timer. Overlapping writes were only reasoned about: one writer already gives five times the
  rate that we need, and the strict order makes recovery simple
  ([torn tail versus damage](torn-tail-versus-damage.md)).
- **The write buffer is the cache.** A record is copied once, under one lock, into a ring of 1 MiB
  chunks off the heap. We first sketched a flat ring, which needed a second queue for when it is
  full of unsynced data, and a third path for a record larger than the ring. With chunks, a spill is
  only a chunk that comes from the heap.
- **Addresses have gaps.** Every segment spans 2^27 addresses whatever its file's size. So the size
  can follow the memory and disk settings, and a large record gets a larger file and never spans two.
- **New files are sparse.** Filling them with zeros first would double the writes while a backlog
  grows. We did not measure that; a growing backlog runs at about the rate of recycled files anyway.
  The cost is that nothing is reserved in the file system, so room is measured every second. Small
  batches [now get zeros ahead of them](the-cost-of-a-sync.md), since their syncs did prove dearer.
- **Cold reads go through the page cache,** for the kernel's read-ahead. Reads of one turn are
  sorted, and neighbours within 8 KiB share a call.

## O_DIRECT against buffered writes

`StorageBenchmark`, 4 KB records, four loops, three alternating runs of each. The machine had 32
cores and one virtual disk, and other builds were running (load 12 to 24), so these are rough. Each
phase lasts only a second or two. CPU is the whole process's.

| | O_DIRECT | Buffered |
|---|---|---|
| Saturated, thousand records/s | 491, 519, 513 | 583, 637, 433 |
| Saturated, µs of CPU a record | 2.3, 2.0, 2.0 | 2.8, 2.6, 2.8 |
| Growing backlog, thousand records/s | 437, 580, 447 | 373, 490, 319 |
| One record at a time, commit p50 in µs | 151, 177, 157 | 174, 138, 180 |
| One record at a time, commit p99 in µs | 251, 1,830, 248 | 276, 206, 380 |
| Cold reads in log order, thousand records/s | 715, 677, 781 | 1,068, 1,882, 883 (from the page cache) |
| Restart with 31,000 to 36,000 records to replay, s | 0.34, 0.24, 0.39 | 0.39, 0.21, 0.38 |

The log took 1.01 bytes a body byte under load, and 2.0 with one record a batch. That leaves out
RocksDB and evacuation.

**A wrong guess.** From fio we expected O_DIRECT to be 3 to 10 times as fast. Here the rates overlap.
It stays the default because it used about a quarter less CPU at saturation, was faster with a
growing backlog in every pair, and does not fill the page cache with bodies that die unread. Three
nodes on one disk, and runs long enough to fill memory, were not compared.

Both sides are in `f8a453f`, and are still built: `bufferedWrites` selects the other.

## Open

A commit of one record cost about 100 µs of CPU, against 2 µs a record in large batches. At moderate
load the writer syncs some 6,000 times a second, which is over half a core. A least interval between
syncs would trade latency for that, and has not been tried.
