# How a loop waits: pacing, io_uring and the log's writes

**Today.** epoll and O_DIRECT stay. `Pace` is gone: see [Threads that follow load](threads-that-follow-load.md). Group commit now does wait: see [Staging the turn](staging-the-turn.md).

## Problem
The baseline spent about 330 µs of server CPU on a message at saturation, and 460 µs at 30,000 a second. The profile was flat: a
third in system calls, a quarter in the gateway, the rest spread thin. Below saturation each loop took 9,000 to 12,000 turns a
second, at 10,000 messages a second and at 55,000 alike, with 1.4 to 4.5 events in each. Every turn writes to two peers and wakes
the log writer.

## What was built
Commit `f0ec211` has every alternative behind a system property. The next commit takes them out again.

Each figure is one run of 8 to 10 s on 60,000 queues, so differences under about 10% mean nothing.

**At saturation** (closed loop, 1,024 messages under way).

| Variant | 22 quiet cores, 5 loops a node | 32 cores on a busy host, 8 loops |
|---|---|---|
| epoll, unpaced, O_DIRECT | 70,197/s at 202 µs; 81,408 at 177 | 50,142 at 379 |
| io_uring | 76,414 at 187 | 48,822 at 386 |
| Some loops own the shards, the others the clients | 74,649 at 182 | 43,977 at 347 |
| Turns of 0.7 ms, and 0.3 ms between syncs | 62,025 at 197 | 47,076 at 365 |
| Buffered log writes | | 48,036 at 389 |
| Netty's pooled allocator, with its bounds checks off | | 48,196 at 404 |

The second epoll run also had a tenuring threshold of 1, which cannot explain a gap that size; it shows the noise.

**Below saturation** (open loop at 55,000 a second, 22 cores).

| Variant | CPU a message | Send p50 / p99 |
|---|---|---|
| Unpaced | 235 µs | 1.7 / 16.6 ms |
| Turns of at least 0.4 ms | 207 µs | 3.8 / 16.9 ms |
| Turns of 0.8 ms, and 0.3 ms between syncs | 196 µs | 5.5 / 24.2 ms |
| `Pace`: up to 0.4 ms, by the loop's share of a core (with a smaller heap) | 220 µs | 3.8 / 32.0 ms |

**At 100,000 a second offered,** on all 32 cores of a quiet machine, once the collector's pauses were short. One run of 10 to 12 s each.

| Loops a node, longest turn | Generator threads | CPU a message | Send p50 / p99 |
|---|---|---|---|
| 8, 0.6 ms | 12 | 191 µs | 15 / 72 ms |
| 7, 0.8 ms | 12 | 181 µs | 11 / 51 ms |
| 7, 0.8 ms, heap touched at the start | 12 | 178 and 174 µs | 8.8 / 53 and 8.3 / 43 ms |
| 7, 0.4 ms, heap touched | 8 | 183 µs | 5.1 / 393 ms |
| 7, 0.8 ms, heap touched | 8 | 163 µs | 6.3 / 382 ms |

The second figure of the third row, and the rows above and at the end, had the JVM's own trap limits. With 24 loops and 12 generator threads
the machine was 83% busy, and a trace showed tasks of a few microseconds taking 3 to 4 ms, several loops at a time: threads were waiting for
a core, and so were the collector's. With 8 generator threads most of the p99 was the generator starting late; a like run at 85,000 showed no stall
in the one node that was traced, and the cause was not found.

## Decisions
- **epoll.** io_uring saves entries into the kernel, but the cost is inside them: a reply on loopback runs the whole TCP receive
  path in the sender's call, about 10 µs. It also needed reads stopped around moving a link to another loop, and is often disabled.
- **O_DIRECT**, on the evidence of the storage benchmark (a fifth less CPU a record). End to end it made no difference.
- **Symmetric loops.** Giving the shards loops of their own was no faster, and adds a number to tune.
- **Turns of up to 0.6 ms, only on a busy loop,** between the 0.4 that was quickest and the 0.8 that was cheapest. **Seven loops to ten
  cores,** so that a collection finds cores free. A loop under 45% of a core never pauses, which keeps the median under 1 ms at 10,000 messages a second.
- **No wait in group commit.** Paced loops already wake the writer less often.

## The tail at 10,000 a second
The goal is a send p99 of 3 ms. `benchmarks/floor.sh` does only what a send must: eight hops over loopback, and a sync on two of three logs on one disk.

| Three runs on 32 quiet cores | p50, ms | p99 | p99.9 |
|---|---|---|---|
| Syncs, with the wait for the one under way | 0.42 to 0.45 | 0.76 to 0.84 | 0.95 to 1.15 |
| Wake-ups | 0.43 to 0.48 | 0.74 to 0.84 | 1.8 to 3.0 |
| Both | 0.85 to 0.92 | 1.34 to 1.51 | 2.4 to 3.8 |

So the machine allows it, narrowly. Tideq's p99 in a usual second is 2.3 to 3.0 ms, and the seconds with a collection raise the whole. Each node
collects every 4.3 s for about 10 ms, and a send passes two, which uses up half of the 1%. One run each of `--rate 10000 --warmup 28s --duration 20s`,
in this order, on a host whose other guests came and went:

| Variant | Send p50 / p99 / p99.9, ms | CPU a message | Usual pauses, ms |
|---|---|---|---|
| Defaults | 1.6 / 6.5 / 23 | 1,068 µs | 9 to 35 |
| Heap touched at the start | 1.6 / 5.7 / 17 | 1,049 µs | 8 to 14 |
| ZGC | 1.7 / 4.6 / 31 | 1,082 µs | Under 1 |
| Generational Shenandoah | 1.6 / 3.6 / 7.4 | 1,079 µs | 1 to 4 |
| Four loops a node | 2.2 / 4.3 / 11 | 729 µs | 7 to 11 |
| No pacing | 1.4 / 3.2 / 10 | 1,105 µs | 8 to 15 |
| ZGC and no pacing, 1,000 queues, on a cluster that had run for a minute | 1.2 / 2.4 / 4.7 | 1,019 µs | Under 1 |

Only the last met the goal. We kept neither part: ZGC costs the main job 15 to 25%, and pacing saves it about a tenth. On this host, waking up alone takes
a loop near the 45% at which pacing begins. Two later runs with the defaults, on an overcommitted host, gave 6.0 and 10.6 ms.

## Wrong guesses
- Pacing was first judged at saturation and on a busy host, found useless, and removed. At saturation turns are long anyway, and a
  closed loop turns the added latency into a lower rate. It only shows in an open loop.
- Three rounds of experiments were spent on a machine whose host was overcommitted. There every variant ran at 43,000 to 50,000 a
  second, and the load generator's own cost doubled too. That last fact should have given it away after the first round.
