# What a sync costs

**Today.** A batch is one write and one `fdatasync`. The writer begins one only after some loop's turn has ended, and lingers while the loops do. In a new segment it
writes zeros ahead of small batches. Appends share one lock.

## The problem

At 6,000 messages a second a node's log writer takes 12 to 17% of a core, for 740 to 1,640 writes a second. Almost all of that is in
the kernel, and it follows the number of trips to the device: about 35 µs of CPU each, whatever they carry.

All figures are from a virtual disk with a write cache and no FUA, under ext4 without a journal, on a busy machine.

## One durable write, and allocated blocks

Direct writes of 8 KiB, 1,500 in a row, three runs. CPU is the writing thread's, in µs.

| File | Write, then `fdatasync` | `O_DSYNC` | Waits for the device |
|---|--:|--:|--:|
| Sparse | 89 to 120 | 95 to 116 | 3 |
| `fallocate`d | 82 to 126 | 117 to 128 | 3 |
| Written before | 65 to 72 | 59 to 98 | 2 |

- **`O_DSYNC` gains nothing here,** though we expected it to. The kernel still writes and then flushes. It should help on a device
  with FUA, which we could not try. It would also make a lack of room, which is retried, look like a failed sync, which must stop the node.
- **`fallocate` gains nothing,** since the first write to each block still changes the file's metadata.
- **Blocks that were written before save a trip.** Recycled segments have them, but a node that has just started, or whose backlog grows, has none.

So after a batch of at most 32 KiB that ends in a hole, the writer adds 512 KiB of zeros, and one sync covers both. They read as the hole did, so
recovery is unchanged. Larger batches get none: a busy or slow disk does not write its bytes twice. Nor does a node that is short of room.

One record at a time into new segments, 8,000 syncs, three alternated runs:

| Record | CPU a sync, µs: without | With | Median commit, µs: without | With |
|---|--:|--:|--:|--:|
| 8 KB | 136 to 149 | 88 to 117 | 369 to 395 | 296 to 311 |
| 24 KB | 155 to 171 | 105 to 130 | 412 to 470 | 264 to 406 |

The main job gains only until its first segments are recycled. On this file system even those often cost a third trip, a ninth of the writer's
samples, to write the inode. We take that to be the time of modification.

## Fewer syncs

The writer used to begin the next batch as soon as it had synced the last, even in the middle of a turn, whose other half then
needed a sync of its own. It now waits for a turn's end, so the loops' [pace](threads-that-follow-load.md) is its own too. We did not measure that alone.

What is left to gain is in a pace of the writer's own. We tried beginning a batch no sooner than 0.9 ms after one of eight records or more. In one run
at 6,000 a second the writer took 7.5% of a core for 655 writes a second, against 17% and 1,640 in the run before. The machine's load alone
had moved that to 12% and 740, and made the latencies unreadable. On a quiet machine it [saved 7% of all CPU and hardly delayed sends](staging-the-turn.md#cpu-at-17000-a-second-on-32-cores), so it now follows from the loops' own lingering.

## Wake-ups

The writer's thread was a `ScheduledThreadPoolExecutor`, which allocated for each task and each wait. `Worker` is a plain queue and a
parked thread. It is still a `Loop`, and the sync is still a task of its own, so the simulator runs the same writer and can cut the
power between a write and its sync. Waking the writer, and its waiting, cost 16 of 604 µs a message, mostly in the kernel.

## The lock

Each record takes the buffer's lock for one copy. Its checksum is computed before, and the atomic additions under the lock are gone.
To reserve under the lock and copy outside it would need another atomic step for each record, and a wait in the writer.
Appending, with the copy, is under 1% of a node's time with one loop, so we left it. We did not measure it with many loops.
