# Draining a cold backlog beside live traffic

**Decision.** Long runs of cold bodies are read with `O_DIRECT`, and spare segments are freed 4 MB at a time. On 0.1.0 that met the goal for the rate, and **missed** that for live latency.

The goal is 100,000 messages a second from the disk, with the p99 of live traffic at most doubled. The rate is met. The latency is not.

## A figure that flattered

The first measurement said 2.1 to 2.5 times. It came from cores shared with builds, where the live p99 was 27 ms with no drain at all.
On an idle machine it is 3.4 to 4.8 ms, and the same drain raised it seventyfold. The drain also ran flat out, so its rate and the harm
that it did could not be told apart. It now runs at a set rate, and the script prints the live p99 of every second, which is what showed the causes.

## Attempts

Three nodes on 32 cores and one disk; a drain of 105,000 a second, and 10,000 a second live. One run each, on hosts of varying speed.

| Step | Live send p50 / p99 | p99 of a usual second |
|---|---|---|
| At first, with 8,192 messages under way and the drain's start measured | 4.0 / 260 ms | Not recorded |
| 2,048 under way, the start left out | 8.4 / 111 ms | 23 to 57 ms, and the drain's rate swung from 60,000 to 190,000 |
| Runs of 16 KB or more read with `O_DIRECT` | 3.3 / 195 ms | 10 to 20 ms, but 50 to 290 ms every fifth second |
| The same, with the JIT's speculation turned off (not kept) | 6.2 / 122 ms | 16 to 27 ms |
| Spare segments freed 4 MB at a time | 3.7 / 26 ms | 12 to 41 ms, and no stalls |
| The same again, on a later build | 5.4 / 48 ms | 10 to 23 ms, and three seconds of 42 to 80 |

**Read-ahead.** A node serves the third of its log that it leads, but the disk's 8 MB of read-ahead fetched much of the rest: 900 MB a
second for 430 MB of bodies, in a trial on shared cores. Short runs still go through the page cache, where their neighbours
may share a read. A backlog that was sent unbatched consists of such runs, and its drain was not measured.

**Deleting.** The stalls came at the rhythm of checkpoints. Each freed about 2 GB a node, and the file system discards a deleted file's
blocks at once. That the discards are what holds up syncs is an inference: a small trial on a busy disk showed nothing either way, but the
stalls went when the deletion was spread out.

## Blaming the collector

Under the drain a node collects about once a second, for 10 to 25 ms, as each body is copied several times on the heap. We took that for what was left.
In the profile, system calls were 35% and the gateway 15%; reading the disk was 5%. One run each, all draining 104,900 a second:

| Variant | Live send p99 alone, ms | Beside the drain: p50 / p99 | Pauses, ms |
|---|---|---|---|
| Defaults | 3.6 | 4.0 / 24 | 11 to 26 |
| Heap touched, no pacing of turns | 3.8 | 3.3 / 38 | 7 to 13 |
| Generational Shenandoah, no pacing | 5.0 | 3.5 / 17 | 1 to 4 |
| ZGC, no pacing | 2.4 | 3.5 / 29 | About 1 or less |

**Without pauses the tail stays.** So bodies kept off the heap would not meet the goal either. Even the median is about as long as the p99 alone.

## What is left

**Not the reads.** `benchmarks/floor.sh 430` reads as much as the drain, and the floor's p99 rises only from 1.3 to 1.5 ms to 1.6 to 1.7. The host may
cache its 512 MB, and it deletes nothing.

A scratch build then noted each slow sync, and where a loop was whenever a task had waited 4 ms for it. That is one run on an overcommitted host
(6.8 ms alone, 28 beside the drain), so only the proportions count.

| Cause | Evidence, in 19 s |
|---|---|
| Slow syncs | 1,878 took 3 to 39 ms, a sixth of each writer's time. The drain frees 1.3 GB a second on the one disk. |
| Index pages read on the loop | 22% of the late samples were in RocksDB, mostly for `MessageIndex`, whose files were cold too. |
| Threads without a core, or in Netty | 45% were in no code of ours. |

Not tried: reading index pages ahead on a worker, and freeing segments more slowly than the drain empties them. Another run on that host
drained only 94,072 a second, and took the p99 from 6.4 to 39 ms.

## At a moderate rate

The script gave way to the case `cold` of `bin/stress`. In one run on three nodes of three cores, 2 ms apart, it drained 500,000 messages at 19,900 a second beside 4,000 live ones.
Their p99 went from 17.4 to 18.4 ms. Nothing in the drain had changed: the rate is a fifth of the one above, and the calm p99 four times as long.
