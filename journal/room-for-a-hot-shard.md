# Room for a hot shard

**Decision.** A node's Raft groups share one budget for unapplied entries, through the `SharedQuota` that the engine's calls use. Batches on one queue gained about a sixth. The goal of 1.5 times is **missed**.

## The problem
The budget was divided evenly, 3 MB a shard. With batches on one queue its leader found no room 650 times a second, while the other shards' parts lay unused.
An entry is charged for its pooled array, and one of 4.1 KB took 8.

Now half of the budget is divided and half is lent, and a group holds a quarter at most. Followers are charged too, though they refuse nothing. Arrays between 2 and 16 KiB come in four sizes to each doubling.

## Trials
Three nodes on 10 cores of a shared machine, with TLS and data in memory; batches of ten random 4 KB bodies, and 2,048 messages under way. The variants alternated in one cluster for 5 s each.
A limit of 2 MB stands for the old one, as it holds as many entries.

| Variant | Thousand messages a second | Send p50, ms |
|---|---|---|
| The old room | 44.3, 42.2 | 22, 23 |
| Borrowed room | 50.4, 47.3, 53.5 | 14, 17, 15 |
| And 16 MB in flight to a follower, not 3 (not kept) | 50.1, 47.5 | 16, 17 |
| In a second cluster, the old room | 47.5, 45.5 | 20, 22 |
| Borrowed room, both dedup slots prefetched, arrays of 512 KiB pooled | 55.5, 53.0, 53.3 | 13, 15, 15 |
| And 16 MB more for every pool (not kept) | 51.0, 55.7 | 15, 14 |
| The same with 16 MB in flight and 6,000 messages under way | 60.1 | 38 |

The prefetch halved the time in the dedup index, which had been 7% of the shard's thread.

## What failed
- **Fine sizes for all arrays.** A link's frame is full at 192 KiB so that it fits an array of 256. With sizes in between, growth by doubling passed the largest pooled size, and
  rare sizes filled the pools. An overloaded node allocated 7 KB a message. So only bodies get fine sizes, and a full pool now gives up sizes that are not asked for.
- **Pooling arrays of 512 KiB** left the garbage at 9 KB a message. With larger pools too it fell to 1 KB, and the rate stayed. So garbage is not the limit.

## What is left
The shard's thread is only 70% busy, and the others 25 to 65%, so this closed loop is bound by its round trips through them all. A quarter of that thread's time is copying:
into the entry, the log and two followers' frames, and out of the log into the reply. To pass those by reference would need entries whose owners are counted across threads.
A queue that needs more can be widened.
