# Draining a cold backlog beside live traffic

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

## What is left

The collector. Under the drain a node collects about once a second, for 14 to 17 ms, as each body is copied several times on the heap on
its way from the disk to a client. One node is so paused for 1.5% of the time, which alone puts p99 near the length of a pause, and the goal
is 8 ms. In the profile, system calls were 35% and the gateway 15%; reading the disk was 5%. Meeting the goal needs bodies that stay off
the heap on the receive path, or pauses of a few milliseconds. The first was not tried. One run with ZGC gave no figure: calls were refused
during its fill, and the script then failed to parse the generator's output.
