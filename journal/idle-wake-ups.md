# What an idle node spends its time on

**Today.** The beats stay, and an idle node runs all its loops on one thread: see [Threads that follow load](threads-that-follow-load.md).

## The problem

60,000 empty queues with 10,000 long polls of 20 s cost each of three nodes 5.8 to 8.4% of a core, against a goal of 5%.
That is only 500 receives a second in all, so each cost about 450 µs: several times a receive under load.

The first guess was a timer for each queue or poll. There was none that fired. The scheduler's counters
(`/proc/PID/task/*/schedstat`) showed a node's three loops being woken 1,500 times a second, at about 50 µs a time. In the profile,
system calls were 50%: waiting in epoll 23, sending to peers 16, reading 8. Queue code was 1.2%, and the compiler, blamed earlier, 2%.

A poll that ends by itself wakes a loop at each step: the timer, a heartbeat to two followers for the barrier, their answers, the
reply to the gateway, the client's next request, and its forwarding. Under load these steps are shared by hundreds of calls. In
an idle node no two ever met.

## Options

| Option | Verdict |
|---|---|
| No barrier for an empty receive | Reasoned about only. A deposed leader would say "empty" of a queue that is not. |
| Slower heartbeats, or none, for quiet groups | Reasoned about only. They are a small part of the wake-ups, and failover would be slower or more intricate. |
| Fewer loops while idle | Reasoned about only. Shards would have to change threads. |
| **End long polls on a common beat** | Chosen |

A wait of 4 s or more now ends at the next multiple of 200 ms, so at most 5% late, and only if it found nothing. All polls of a
beat share their barriers and writes, and their clients come back together. A message still ends a poll at once.

The router's tick, the steering tick, the salvagers and the renewal of subscriptions moved to the same beats (`Loop.onNextBeat`).
A beat is kept to the nanosecond. Delays in whole milliseconds, counted from different moments, fall due up to a millisecond apart,
and epoll wakes for each. The two changes were measured together.

## Figures

Three nodes of three loops on 12 cores that builds kept busy, one run each.

| Build | Warm-up, measured | CPU a node | Wake-ups a second, in a sample |
|---|---|---|---|
| Before | 40 s, 400 s (20 of them profiled) | 7.67% | 1,385 to 1,599 |
| After | 40 s, 120 s | 3.38% | 570 |
| After | 120 s, 200 s | 2.77% | 410 |

That looked like success, but those nodes had three loops. With the seven that a node gets on 32 cores, the first run showed 13.8%
(warm-up 40 s, measured 30 s, so with the compiler still at work). Wake-ups were back at 1,000 a second: a beat's polls were spread over
more loops, and each loop has its own heartbeats. So waits of 10 s or more now end on a beat of 500 ms. The gain was too small to tell
from noise: 4.8% before and 4.5% after on the shared cores, with different warm-ups, and 900 wake-ups a second. On 32 idle cores it was 7.3%,
and 8.8% after a warm-up of 300 s, so the compiler is not the cause. The goal is missed there. Why the same loops cost more on idle cores
was not profiled; waking a halted virtual CPU is the likely reason.

What is left is a floor of about 60 wake-ups a second for each loop, by a count of its timers and heartbeats, and the requests themselves.
Putting all nodes on one beat would merge some, but would also make a large cluster's heartbeats and elections coincide. It was not tried.

What is written in the first five minutes comes from the set-up: it purges each queue, a purge leaves a dedup key, and a stream
with keys logs a tick now and then.

## Seven loops, again

`benchmarks/idle.sh` now prints each kind of thread. The floor was 60 wake-ups and 40 writes a second for each loop: its tick, two peers' heartbeats,
its answers to them, their answers to its own, and the router's ticks in between.

**Repeated rounds (`6d4898a`).** A heartbeat that nothing waits for repeats the last round's number, and a follower answers a repeat on its own
next tick, in the write that carries its own heartbeats. A flag would have changed the protocol; this way old and new nodes mix. A barrier still gets a new round at once. A router that holds
only long polls now ticks every 100 ms. By the count, the floor is halved.

| On 32 cores | Warm-up, measured | CPU a node | Loops | Compiler | Loops' wake-ups a second |
|---|---|---|---|---|---|
| Before, three runs | 80 s, 30 s | 8.1, 9.4, 9.5% | | | 1,004 to 1,034 |
| Repeated rounds, alternately with those | 80 s, 30 s | 8.5, 9.5, 9.0% | | | 862 to 888 |
| `c984784` | 200 s, 40 s | 8.5% | 5.5% | 2.2% | 678 |
| The same, with turns of at least 2 ms on a nearly idle loop (not kept) | 200 s, 40 s | 7.2% | 5.0% | 1.3% | 523 |
| The same as shipped, after 26 s of traffic | 180 s, 40 s | 5.8% | 5.4% | 0.15% | 682 |

The wake-ups of the first two rows include the closing of the polls. The last three ran side by side, once each.

- **The gain did not show in the total.** The loops' share fell by about a tenth, and the compiler's varied by as much.
- **We were wrong to clear the compiler.** A node that has never been busy compiles for many minutes, as its methods pass their thresholds one by one.
- **Long turns** saved half a percent, and would add up to 2 ms to each step of a lone call.

**The limit.** A wake-up costs a loop 80 µs here, so 5% allows 625 a second. In a profile of the loops, 19% was waiting in epoll, 14% sending and 5% reading. The
57% outside the kernel had no method over 3%: it runs on cold caches. By count, 210 wake-ups are the floor, and a renewed poll wakes up to three loops, as each comes
alone. Only fewer loops (`threads: 3` meets the goal) or delaying calls would merge those.
