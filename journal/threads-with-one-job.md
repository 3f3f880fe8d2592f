# Threads with one job, and turns from the latency that is left

**Today.** Fullness no longer follows latency: see [Slack for pauses](slack-for-pauses.md).

**Decision.** Clients and shards have threads of their own. One rule, `Linger`, sets the length of a turn and how full threads may be, from the latency and the number of the node's own calls.
[Threads and links](../docs/internals/threads.md) has the numbers. It replaces the like threads and the fixed 0.3 ms of [Threads that follow load](threads-that-follow-load.md).

## The problem, and the floor

At a real node's rate, 17,000 a second on three nodes with TLS, a message cost 420 to 570 µs. One saturated thread a node did it in 212 to 250 on the same host, so that is the floor for this path.
The rest is paid by the turn. Three profiles at 11,000 a second, with turns of 1 ms on a crowded machine, gave 274, 342 and 405 µs on one, two and three threads. That is about 0.2 ms for each turn of each thread.
Packets, epoll and sleeping were under half of it. Every other layer grew too, even the parser. We infer that a thread wakes with its code and data out of the caches; the machines have no counters to show it.

## What we tried

Switches changed every 3 to 4 s in a warm cluster on 32 cores, at 17,000 a second. Each list is three clusters, and the host was busiest in the first. The p99 is that of the median tenth of a second.

| Threads a node | Turn, ms | Syncs apart, ms | Clients read every, ms | CPU a message, µs | Send p99, ms |
|--:|--:|--:|--:|---|---|
| 4 or 5, as before | 0.3 | 0.75 | Turn | 525, 519, 568 | 13, 5, 11 |
| 2 | 1 | 1.5 | Turn | 273, 349, 288 | 11, 23, 11 |
| 2 | 1.5 | 3 | Turn | 315, 302, 272 | 26, 23, 17 |
| 2 | 1.5, in step on all nodes | 1 | Turn | 318, 309, 295 | 19, 18, 15 |
| 2 | 0.3 | 0.75 | 4 | 337, 325, 312 | 23, 17, 10 |
| 2 | 0.3 | 0.75 | 8 | 342, 336, 300 | 25, 24, 15 |
| 3 | 0.3 | 0.75 | 8 | 425, 413, 366 | 24, 21, 15 |
| 2 | 0.6 | 1.5 | 8 | 318, 303, 258 | 28, 23, 18 |
| 1, which fell behind | 0.3 | 0.75 | Turn | 215, 231, 216 | Over 290 |

**Beats lost** (`474d5296`). A send waits for seven turns, so we expected more from spending all its latency in one place: every node reads its clients on a common beat, and the wave passes through at full speed.
But a wave breaks into as many small turns as before, and takes as long as its own CPU. At equal latency it gained nothing.

In a second series (`e5a3a2e0`), on two threads with turns of 1.3 ms:

| Change | CPU, µs: without | With | Send p50 | Kept |
|---|---|---|---|---|
| **One thread for clients, and one for shards and links** | 280 to 297; 231 to 294; 242 | 232 to 250; 209 to 219; 211, 232 | 1.5 ms more | Yes |
| Syncs 2 ms apart, not 3.25 | The writer: 11, 14, 8 | 13, 13, 11 | 0.5 to 2 ms less | Yes |
| A second look at the links after the clients | 292, 330, 219 | 287, 324, 207 | 1 ms less in two of three | No: no thread has both now |
| Passing messages and answers on before the clients are read | | No gain | The same | No |

The first row's third cluster then lost its host's cores and fell behind in both forms, so its later visits are left out.
We had [tried that division before](turns-sockets-and-syncs.md), and found nothing. That was at saturation, where turns are long and their price does not show.

## The rule

The first form (`29f81ceb`) lengthened turns with the node's load, and had 14 ms to spend. Three alternated runs against 0.2.0 showed what it cost elsewhere:

| Work | 0.2.0 | First form |
|---|---|---|
| 17,000 a second, µs | 611, 617, 420 | 413, 233, 253 |
| 50,000 a second, send p99 in ms | 280, 1,311, 549 | 1,077, 31, 46 |
| Saturated, thousands a second | 59, 57, 70 | 52, 65, 64 |
| A closed loop of 64, the same | 9.6, 9.4, 8.8 | **4.5, 5.7, 5.3** |
| One queue, the same | 30, 42, 39 | **25, 33, 32** |

- **A few clients that each wait for an answer** load a node as much as a real rate does, so load cannot tell them apart. The calls under way can: independent ones multiply as they slow down, and these do not.
- **Threads stayed too full** once latency was spent. How full they may be now follows the latency too.
- **One busy queue** paid two more changes of thread. In haste every thread now carries links.

Those three changes were not timed one by one. [Performance](../docs/performance/one-machine.md) has the result, and only the first did what we hoped:

| CPU over the generator's | 0.2.0 | First form | Second form |
|---|---|---|---|
| 17,000 a second | 2.03, 2.03, 2.08 | 1.66, 1.34, 1.34 | 1.46, 1.45, 1.43 |
| Saturated | 1.79, 1.71, 1.78 | 1.85, 1.68, 1.67 | **2.07, 1.94, 2.07** |

The closed loop of 64 has its rate back. One queue gained nothing from links on every thread, so that can probably go again. Saturation became dearer.
The second form's build also has [fair admission](admission.md), long delays and [no bets by the compiler](kills-and-returns.md), so the rule may not be the cause.
Three alternated pairs of 6 s put the compiler's part at about 5%: with trap limits of 1 a saturated message took 236, 237 and 219 µs, or 1.85, 1.92 and 1.85 of the generator's, and with 0 it took 310, 242 and 243, or 2.09, 1.99 and 1.95.
We kept 0, which halved a kill's stall in one run. The other tenth is unexplained; the first suspect is that all six threads now run at saturation.

A test also found that a pool could keep its threads for ever: a calm remembered its highest load, which a lower limit no longer allowed. It now remembers a number of threads.

## What is left

From the profile on one thread, of 274 µs: writes to clients 40, their reads 10, their TLS records 23, digests 16, links 20, LZ4 9, encryption 7, and 8 to 14 for each of Raft, the stream, HTTP, routing, the engine and the state store.
Only about 3 of TLS's 23 µs are the cipher. Not tried: huge pages for native memory, the compiler's default limits, and many calls on one connection.
