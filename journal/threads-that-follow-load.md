# Threads that follow load

**Today.** Clients and shards have [threads of their own](threads-with-one-job.md), and turns follow the latency.

**Decision.** Loops own state, and threads own sockets. A node runs its loops on as few threads as its load needs, clients follow by a table of
hash buckets, and one rule (`Linger`) decides how often a loaded thread takes a turn. [Threads and links](../docs/internals/threads.md) has the thresholds.
This replaces `Pace`, `Timetable` and `Overwork`.

## The problem

A turn has a fixed price: a wake-up, a packet for each peer and a sync. Seven loops that are each a fifth busy pay it seven times.
A stripped-down model of the main job, at 20,000 messages a second over three nodes, showed how much that is:

| Loops a node | 4 | 2 | 1 | 1, with turns of 0.5 ms |
|---|--:|--:|--:|--:|
| CPU a message, µs | 324 | 208 | 134 | 115 |
| Send p50, ms | 1.6 | 1.1 | 1.3 | 3.9 |

One loop peaked at 32,000 a second, so no fixed number is right. `Pace` did not help where it mattered: it began at 45% of a core, which
seven loops seldom reach. [We had dismissed fewer loops](idle-wake-ups.md#options), since "shards would have to change threads". That turned out to be
the easy half. A shard is tasks and timers, and those move with one pointer.

## Options for the sockets

Only the last was built. The others were reasoned about.

| Option | Verdict |
|---|---|
| A loop takes its channels along, by registering them again | Netty's timers and TLS tasks for a channel stay with the old thread, and would race with the new one. |
| A loop is its own Netty event loop, over whichever thread's epoll | Two system calls a connection at each change, in one turn, for up to 100,000 connections. One thread would also carry seven gateways, each with its own caches. |
| An epoll for each loop, nested in the thread's | Moves are free, but every turn pays a system call for each loop. |
| Separate loops for clients and for shards, of which only the second move | The same as the next, but every layer would have to know of two kinds. |
| **Channels stay, and a loop moves only when it has none** | Connections could already move between two calls. Growing is immediate, since a loop that is away has no clients. Shrinking can take as long as a long poll, and is in no hurry. |

**Links never move.** Closing a link to put it on another thread would lose what is under way. So each frame carries its sender's number of active
threads, and both sides use the links of the threads that both have. Until a link is open, its traffic takes the first thread's. Pooling calls in a
large cluster and relieving an overworked thread are now two more lines in the same choice (`Peer`), and use the same hand-over as local messages.

**Buckets, not a rate.** A busy loop used to shed one client in 10 ms, which would take seconds to fill a new thread. A quota of moves would be spent on
the few busy connections, and move all of those. With a table, each connection can tell after each answer whether it is in the right place.

**Load is time not spent waiting,** and not CPU time, so that a thread which waits for a page from disk counts as full. The price: on an overcommitted
machine, waiting for a core counts too, and a node then uses more threads than its CPU time needs. We saw five to seven for 2.6 cores.

## What it gained

Three alternated runs on 32 quiet cores, at `007114b`. That build also had the first rewrites of the stores, the engine and the router, but the old gateway and log.

| | CPU a message, µs | Of which kernel | Context switches | Send p50 / p99, ms |
|---|---|---|---|---|
| 17,000 a second, `ff4eea3` | 697 to 731 | 311 | 4.6 to 5.1 | 2.2 / 4.6 to 6.4 |
| 17,000 a second, `007114b` | 436 to 530 | 165 to 185 | 2.5 to 3.1 | 2.8 / 8 to 12 |

In a closed loop the two were equal. **The tail got worse.** Fuller threads queue more, they linger, and one loop's long task now holds up the others on its
thread. Which of those counts most was not found. Both numbers were [tuned later](staging-the-turn.md#cpu-at-17000-a-second-on-32-cores).

## Lingering

A loaded thread sleeps between turns, and not in epoll, so a packet's sender does not pay for waking it. A send passes six or seven such waits, which
is why the longest turn is 0.3 ms and no longer 0.6. The log's writer is woken when the turn's output leaves, and [lingers with the loops](staging-the-turn.md#cpu-at-17000-a-second-on-32-cores).

A sleep is not free: in one profile `park` was a sixth of the transport's time, nearly as much as its writes to peers. So none is shorter than 0.1 ms.

`Timetable` spaced frames by their link's round trip, with three timetables a loop. Now the hold follows from the same turn length and the number of links
that wait. It was tested for losing nothing, and run on seven nodes over loopback. **Its effect on separate machines was not measured.**

## Messages

A frame used to get an array of its own, and each message in it a record, a slice and often a task. Now a frame is read into a pooled array, and
messages are lent in place or copied into one run for each other thread. A body is copied twice on its way to the socket and once on its way from it, and once
more if it changes threads.

| | Before | After |
|---|--:|--:|
| Bytes that `transport` allocates for a message, over three nodes | 9,600 | 88 to 146 |
| Loops' wake-ups a second, on an idle node with 10,000 long polls | 680 | 96 |
| Their CPU | 5.4% of a core | 2.2% |

The idle figures are one run of 25 s, and those before it are [from another day](idle-wake-ups.md#seven-loops-again).

## A clock for each step

A clock that is read once a turn is wrong in just the case that matters: if the process is paused in mid-turn, a receive that is read afterwards would get a lease
stamped from before the pause. So it is read again after each input. We had also judged it by the clock's 0.56% of the profile, but it [gained about 4%](staging-the-turn.md#what-each-change-gained).

## What went wrong

- **The dedup table's memory was confined to its thread.** A node stopped with `WrongThreadException` at the first move after a table had left the heap.
  No test could have seen it: the simulator has one thread, and small tables stay on the heap. The first run under load did.
- **Budgets were divided among the loops.** With all clients on one, a node would have had a seventh of its room for held calls. They are now the node's.
- **Runs kept arrays of their own,** which grew past the size that is kept, or found the list of spares full. That was 212 bytes a message on a
  starved machine. They now use the thread's pool.
- **A pause of the process looked like a long calm,** and a dip at the end of a calm decided how many threads stayed. Both gave threads up just before they were needed.
- **Open:** a tenant's usual rate, which the flood shield spares, is still kept for each loop. A loop that has just got clients knows none for 8 s.
