# Who gets the core

**Decision.** RocksDB's compactions, the collector's marking, the warm-up's scratch cluster and, once a node is warm, the optimising compiler run at a lower priority than the loops.

## The problem

Nine nodes of one core each took 17,000 messages a second, and one was restarted. In the 100 s that it was away, seven stalls of 0.5 to 1.4 s hit other nodes, one at a time.
We guessed at marking cycles, but the logs had none. So we sampled each thread's time on the core, and its wait for it, twice a second.

| Thread | Its share of the core | The loop's |
|---|---|---|
| `rocksdb:low`, about every 90 s on each node | 42 to 49%, for up to a second | 45 to 50%, where it needed 85 |
| The optimising compiler, after a fault | 12 to 30% | 63 to 80% |
| On the returning node, the compiler beside six threads of its warm-up | 16% | Its real replicas' timers ran 26 to 35 ms late |

[Background work](background-work.md) on the loops has had a bounded share for long. These threads had whatever the kernel's fair share gave them. A node with eight busy cores has the same problem on one of them.

## Options

| Option | Verdict |
|---|---|
| A rate limit on compaction | Reasoned only. It wastes idle cores, and the right rate depends on the machine. |
| RocksDB's own call to lower its pool, to niceness 19 | Reasoned only. That leaves 1.4% of a busy core, about what compaction needs on average. |
| The JVM's flags for priorities | They warn at each start unless the user is root, and would slow a cold node's compiler too. |
| **`setpriority` by the thread's name** | Chosen. A tenth of a contested core, and a quarter for marking, which must end before the heap fills. |

The compiler keeps its priority until the process has been busy for 5 s with little to compile. A process may not raise a priority again, so that is decided once.
Flushes, checkpoints and log readers keep theirs, since memory and cold receives wait for them.

## What each gained

Single runs of `bin/stress restart --count 1`, with data in memory. Other work shared the machine's caches, and its speed drifted by a third within a run.

| Change | Rate | Seconds with a call of over 400 ms while the node was away | Its warm-up |
|---|--:|---|---|
| None | 17,000 | 14 of 102 | Cut off 80 s after the start |
| Compaction, marking and the warm compiler yield | 15,000 | 0 of 103 | The same |
| The scratch cluster yields too | 15,000 | 2 of 66, from [a trade](a-zones-return.md#a-rolling-restart) | Compiled after 44 s |

The first two rows differ in rate too, so they overstate the gain. The thread samples are the cleaner evidence: a compaction now takes 8 to 12% of a full core.
Beside the compiler's tenth that still stalled a node for 570 ms, so the compiler now gets a thirtieth. The samples show it at 2 to 4%. What that gains was not timed, and a discarded method now stays slow for longer.
