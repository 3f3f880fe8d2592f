# Rebuilding the data path

The rebuild removed 99% of what a message allocates. **It saved 19% of CPU at saturation, where the goal was 60%.** At 17,000 a second it saved 42%,
half of that in the kernel, since it [uses fewer threads](threads-that-follow-load.md). Single calls on one queue got slower. [The manual](../docs/performance.md#against-010) has those final, alternated runs.

## The problem

A skeleton that does only the main job's necessary work takes a third of the CPU of `ff4eea3`, under the same generator. It allocates nothing, and we allocated
60,000 bytes in 1,090 objects for a message. We took that for the cause, and changed the representation in every layer:
[HTTP](a-slot-for-each-call.md), [actions](actions-in-place.md), [routing](calls-in-slots.md), [the engine](pooled-operations.md), [views](a-queue-in-one-object.md),
[the stream](flat-stream.md), [the state store](state-writes-in-place.md) and [the log](entries-encoded-once.md). The layers were rebuilt side by side, and kept their seams.

## On the way, on 32 cores

Three nodes and the generator of `ff4eea3` on one machine. CPU is microseconds a message, of all three nodes. Each figure is one run.

| Build | Closed loop | At 17,000 a second | Its send p99, ms |
|---|---|---|---|
| `ff4eea3` | 276, 279, 275 | 711, 697, 731 | 4.6 to 6.4 |
| `007114b`, alternated with it: threads, stores, engine and router | 304, 281, 277 | 436, 484, 530 | 8 to 12 |
| `d8cf6be`, on a noisier host | 380, 296 | 556, 406 | 7 to 8.5 |
| About `6dd1801`: every layer | 266 | | |
| The skeleton, on that host | 102.5 | 128 | 3.4 |

Allocation fell from 61,600 bytes a message to between 570 and 660. TLS adds about 1,000. These runs, from different hosts, suggested a gain of only 5% at saturation. In the final ones user time went from 214 µs to 169,
and the tail at 17,000 a second was level with the old one. The generator's cost was also 5% lower beside the new build, so some of the gain may be the host's.

## Other work, on 8 cores

Each row had a virtual machine of its own, for nodes and generator together, and the builds alternated. The hosts were noisy, so only a difference that shows in every pair means anything.
Some runs of the new build are missing.

| Work | `ff4eea3`, µs a message | Rebuilt |
|---|---|---|
| Closed loop | 186, 213, 290 | 170, 174, 310 |
| 6,000 a second | 656, 650, 656 | 580, 582, 603 |
| The same with TLS | 818, 672, 660 | 669, 649, 658 |
| Batches of 10, incompressible | 207, 191, 204 | 164, 189 |
| FIFO | 438, 436, 384 | 421, 352 |
| The Query protocol | 241, 539, 319 | 406, 254, 231 |
| Mixed sizes | 377, 426, 408 | 392, 321 |
| **One queue, single calls** | 201, 232, 209 | **243, 241, 250** |
| Its messages a second | 21,600; 16,600; 20,400 | **15,400; 15,600; 15,000** |
| One queue in batches, messages a second | 26,700; 15,300; 21,900 | 35,900; 17,300; 24,000 |

Here the loss on one queue is in the kernel, which went from 70 to 100 µs. On 32 cores a message was cheaper and yet the rate was lower, with longer calls, which points to waiting.
Lingering, or the shard's sharing a thread with clients, may be the cause. Neither was tested.

## Where the rest is

A sampled profile of the closed loop on 32 cores, scaled to that run's 269 µs. The skeleton took 46.5 µs in user code and 56 in the kernel. It was not profiled by layer, so the gap
is known only in those two parts: 32 µs in the kernel, and 134 in user code.

| Part | µs a message |
|---|--:|
| Kernel, of which 49 is writing to clients | 88 |
| Transport, in user code | 27 |
| HTTP, in user code | 22 |
| Signatures | 16 |
| Stream | 14.5 |
| Routing | 13 |
| Storage | 13 |
| Bodies: digests, compression and checks | 12 |
| Compiler, collector and RocksDB's threads | 12 |
| The SQS protocols | 10 |
| Engine and views | 10 |
| Raft | 10 |
| State store | 9 |
| Actions | 6 |

It is as flat as before.

## What does not explain it

Each is against the rebuilt path with defaults, on the same machine.

| Guess | Test | With | Without | Verdict |
|---|---|---|---|---|
| Cold queues | 600 queues, not 60,000; 8 cores | 288, 289, 282 | 306, 328, 295 | 8% |
| Many small groups | 3 shards, not 32; 8 cores | 298, 269 | 294, 308, 272 | Nothing |
| Copies of bodies | 200 bytes, not 4 KB; 8 cores | 281, 211 | 339, 301, 293 | About a fifth |
| G1's barriers | The parallel collector; 8 cores | 377, 344 | 419, 318 | Nothing. On 32 cores it gave 212, but the generator's cost fell as much. |
| Code that was compiled for a rare branch | No limits on traps; 8 cores | 244, 242, 187 | 262, 232, 272 | Unclear. On 32 cores, 257 and 237 against 266. |
| Too short a warm-up | 150 s, at 6,000 a second | 642 | 684 for `ff4eea3` | The ratio does not improve. |
| Too many loops | Four; 32 cores | 236 | 266 | But 55,000 a second, not 71,600 |
| Too short a linger | 0.7 ms, at 17,000 a second | 482, 363 | 556, 406 | 12%, for a p99 of 13 and 8.6 ms. Not kept. |
| Too few threads, for the tail | Grow at 65%, and linger 0.2 ms | 690, 540 | 556, 406 | The p99 was 10.8 and 4.3 ms. Not kept. |

## What we got wrong

- **Allocation was a small part.** Bumping a pointer is cheap, and a young object that dies costs nothing more. A pooled slot must be found, cleared and given back, and is as cold as the object that it replaces.
- **We counted bytes at each step because they are steady,** and every layer met its count. User time was too noisy on a loaded machine to tell us that nothing was being gained, until the layers met.
  One thin path, timed alone and first, would have told us.
- **The seams stayed.** A call still passes a dozen layers one at a time. The skeleton runs each of a few short loops over a whole batch.

What is left fits a fixed cost for each call, which does not depend on queues, shards or bytes: a long path of code that is cold each time a call runs through it. That is an inference,
since these machines have no counters. The test of it is to run one stage over all of a turn's calls before the next stage, from the socket to the log, and see whether user time falls.
