# Warming a returning node up

**Decision.** A node that returns to a busy cluster catches up, and then carries messages through a scratch cluster in its own process until the compiler
goes quiet, for at most 27 s from its start, or [longer on few cores](kills-and-returns.md). It replicates and votes meanwhile. The JVM inlines less. There is no AOT cache.

## The problem
A node said that it was ready once its logs were level. None of its gateway's or leader's code had run by then, and calls through it took up to 12 s.
The simulator charges nothing for CPU, so it has no such thing as cold code.

## What to train on
| Option | Verdict |
|---|---|
| Real calls, let in slowly | Each early call is still slow, and only a load balancer can ration them. The shipped one does that as well. |
| A scratch shard on the real node | It would share the real log, catalog and budgets, so one mistake could reach real data. And it has no peer to forward to or lose. |
| Parts on fake disks and links | Trains the compiler on classes that production never has. |
| Rehearse before the node joins | Leaves its shards on two copies for 20 s more, and the node cannot know whether it is needed. |
| **Three real nodes in the process, beside the real one** | Chosen. Sockets, TLS, signatures, forwarding, RocksDB and the log are the real classes, and one node crashes and returns. |

Only one piece of state was static, the [cluster clock](suspended-machines.md). Scratch frames would have told the real node that it had heard from its peers. It now belongs to a group of loops.
The scratch cluster lives in the heap's shares for clients, which are empty while the port is closed.

## The compiler
A rehearsal alone in a fresh JVM, on 4 cores. It then ran 25,000 messages at least. Two runs each, but for the third row:

| JVM | Compiler's CPU, s | Quiet after, s |
|---|---|---|
| As it was | 41, 42 | 33, 29 |
| With an AOT cache of 75 MB, trained on a rehearsal | 35, 34 | 25, 23 |
| The same, without its profiles | 35 | 29 |
| **`FreqInlineSize=100`, `InlineSmallCode=800`** | 20, 20 | 25, 25 |

The cache got calls flowing about 3 s sooner, but compiles nearly as much. It is tied to one JDK and one set of jars, and takes a training run at each
installation. We left it out, and did not try it together with the options. Those halve the work, and so also what a failover's deoptimisations cost.

Their price on the main job was not visible. In three alternating pairs on 8 cores, the nodes' user time without the compiler, over the generator's, was 1.52, 1.63 and 1.69 without them and 1.61, 1.59 and 1.44 with.
That noise would hide 3%.

## Mistraining
In one cluster, one node was restarted with a warm-up, one without, and one not at all. After 45 s at peak, each one's user time was divided by its kernel time, which the compiler does not change:

| Run | With a warm-up | Restarted without | Never restarted |
|---|---|---|---|
| 1 | 1.891 | 1.925 | 1.835 |
| 2 | 1.955 | 1.976 | 1.904 |
| 3 | 1.954 | 1.884 | 1.947 |

The means are 1.93, 1.93 and 1.90. So a warm-up costs the main job no more than a plain restart does, as far as three runs can tell.

## When
Code that is not compiled serves a quiet cluster well, and tests must not wait. So the rule is 1,000 sends a second on the node's shards. The catch-up shows that
rate for nothing, as entries against log time. Whether a majority needs the node is the question that `nodes can-stop` already answers.

## What went wrong
| Guess or fault | What happened |
|---|---|
| Rehearse while catching up | The node's loops were loading for a second at a time. It missed its peers' answers, took itself for needed, and stayed cold in both kills of a run. |
| A suspect replica with a leader means a rebuild | So did a new cluster's copied directories, and two founders warmed up. Now the rebuild must have lasted 8 s. |
| Make certificates for the scratch cluster | With that, and twice the connections, no message flowed for 4 s. It uses the node's own on its client port, and plain links. |
| `LoopGroup.close` ends the loops | Netty reports the end in mid-turn. A last turn wrote to freed memory, and ended one rehearsal in a few. The real node went on. |
| Give the rehearsal a low priority | With all nodes and the generator on 8 cores, the survivors stalled for 3.0 and 6.3 s with it, and 3.6 and 4.0 s without. During a rebuild it starved the rehearsal. Dropped. |

## What is left
- **Nodes that share cores.** A start takes about a minute of CPU within 27 s. Where the survivors have none to spare they fall behind, as in the last row above.
- **The first second of clients.** They all dial, and each tenant's key is unsealed. A recording showed some 100 deoptimisations then too. See [the timings](timing-faults.md).
- **A new node, and a new cluster,** see no traffic at their start, and do not rehearse. Their first failover still meets code that has never run.
- **Rare calls.** The Query protocol, FIFO queues and visibility changes are not rehearsed.
- The start itself still takes 2 s until storage is open, and 2 s more to load 60,000 queues.
