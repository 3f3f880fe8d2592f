# Rebuilding the data path

**Decision.** Every layer works in place on pooled slots and borrowed bytes, and runs what it can over many calls at once. The seams between the layers stay.

**At saturation a core carries 1.44 times the messages, where the goal was 2.5.** At 17,000 a second it carries 1.91 times, and 99% of the allocation is gone. [The manual](../docs/performance/one-machine.md) has those final, alternated runs.
It took two rounds: the first changed the representation and reached 1.24 times, and the second went after [each item that was left](#where-the-rest-is).

Three results are not explained:

- **Batches on one queue lost a third of their rate,** in all three pairs, and their send p99 went from 18 ms to 43. CPU a message did not rise, so the calls wait for something. They also write 15 to 16 KB a message, not 13.
  The likely cause is a shard's room in Raft's buffer, which is a fixed 3 MB. The leader's backlog held 1.3 MB at 56% load, and four times the memory gave 56,800 a second against 41,200.
  Those were single runs beside other work. A hot shard should borrow the room that the others leave, which is not built.
- **Batches on 1,000 queues gained 3% on 32 cores,** though single pairs on 8 cores had shown over a fifth.
- **The tail of ten minutes at 90% of the peak was worst at the start,** and fell fivefold by the end. The collector's pauses, of 42 ms at most, are too short for its p99 of 119.

## The problem

A skeleton that does only the main job's necessary work takes a third of the CPU of `ff4eea3`, under the same generator. It allocates nothing, and we allocated
60,000 bytes in 1,090 objects for a message. We took that for the cause, and changed the representation in every layer:
[HTTP](a-slot-for-each-call.md), [actions](actions-in-place.md), [routing](calls-in-slots.md), [the engine](pooled-operations.md), [views](a-queue-in-one-object.md),
[the stream](flat-stream.md), [the state store](state-writes-in-place.md) and [the log](entries-encoded-once.md). The layers were rebuilt side by side, and kept their seams.

## The first round, on 32 cores

Three nodes and the generator of `ff4eea3` on one machine. CPU is microseconds a message, of all three nodes. Each figure is one run.

| Build | Closed loop | At 17,000 a second | Its send p99, ms |
|---|---|---|---|
| `ff4eea3` | 276, 279, 275 | 711, 697, 731 | 4.6 to 6.4 |
| `007114b`, alternated with it: threads, stores, engine and router | 304, 281, 277 | 436, 484, 530 | 8 to 12 |
| `d8cf6be`, on a noisier host | 380, 296 | 556, 406 | 7 to 8.5 |
| About `6dd1801`: every layer | 266 | | |
| The skeleton, on that host | 102.5 | 128 | 3.4 |

Allocation fell from 61,600 bytes a message to between 570 and 660. TLS adds about 1,000. These runs, from different hosts, suggested a gain of only 5% at saturation.

`c197723` ended that first round. It took turns with `ff4eea3`, three times each, for 8 s after 12 to 25 s of warm-up.

| Work | Build | Messages/s | CPU a message, µs | Send p99, ms |
|---|---|---|---|---|
| Main job, `--window 2048` | `ff4eea3` | 56,945; 63,615; 71,446 | 318; 306; 282 | 42; 43; 36 |
| | `c197723` | 78,787; 79,077; 76,380 | 246; 247; 252 | 34; 33; 37 |
| Main job, `--rate 17000` | `ff4eea3` | As offered | 711; 698; 698 | 7.9; 5.9; 4.6 |
| | `c197723` | As offered | 406; 406; 390 | 4.9; 4.9; 5.6 |
| One queue, `--window 512` | `ff4eea3` | 36,894; 36,717; 35,914 | 250; 248; 250 | 9.2; 9.4; 9.6 |
| | `c197723` | **23,334; 31,670; 33,321** | 194; 179; 167 | **18; 14; 13** |

By the medians a core carried 1.24 times the messages at saturation, and 1.72 times at 17,000 a second. Half of that saving was in the kernel, from [fewer threads](threads-that-follow-load.md).
At saturation user time went from 214 µs to 169. The generator's cost was also 5% lower beside the new build, so some of the gain may be the host's.

## The first round's other work, on 8 cores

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
[Lingering and too few threads](staging-the-turn.md#one-busy-queue) proved to be the cause.

## Where the rest is

`86ee95a3` and the skeleton took turns on one machine of 8 cores, twice each, with `--window 1024` and the generator of `ff4eea3`. We took 203 and 193 µs a message, and the skeleton 117 and 119.
The generator took 80 to 82 in all four, so the host held still. **The gap is 80 µs, and all of it is user time.**

Each row is the mean of two sampled profiles of one node, scaled to the CPU of all three. A sample goes to its innermost frame in a layer, so helpers and libraries count for their callers.
The skeleton's classes were matched to our layers by what they do. Its samples moved between signatures, text and answers from run to run, so those share a row.

| Item, µs a message | Tideq | Skeleton | Gap | The attempt, and what stays |
|---|--:|--:|--:|---|
| Transport: loops, sockets and links | 15.7 | 1.9 | 13.8 | [Staged reads and writes](staging-the-turn.md#what-is-left). No method has over 1.3. |
| HTTP and actions | 15.0 | 1.9 | 13.1 | [One warm array, and slots fetched in runs](what-is-left-in-the-gateway.md#item-by-item). A waiting call is a dozen objects, not one row. |
| Stream and dedup, against all of the skeleton's tables | 13.7 | 2.2 | 11.5 | [Reading ahead](flat-stream.md#overlapping-the-misses). The dedup index and finding rows take about 4 each. |
| Routing, catalog and quotas | 13.1 | 1.9 | 11.2 | [Slots that belong to the loop](credit.md#the-cost-of-a-call). One is cold at each end. |
| Raft | 12.5 | 2.3 | 10.2 | [Applying in runs](applying-in-runs.md#what-is-left). A leader's runs are short, over 64 groups. |
| Engine and views | 8.4 | 1.0 | 7.4 | [The same](applying-in-runs.md#what-is-left). Each call finds its view, at two or three misses. |
| Storage | 8.7 | 1.3 | 7.4 | [A copy less](flat-stream.md#what-was-done), and [rarer syncs](staging-the-turn.md#cpu-at-17000-a-second-on-32-cores). Mostly the copy into the log's ring, and checksums. |
| State store | 7.0 | In its tables | 7.0 | [Rows read ahead](applying-in-runs.md#what-each-change-gained). Rows inside their hash tables were not tried. |
| Compiler, collector and RocksDB's threads | 3.4 | 0.6 | 2.8 | [Other collectors](garbage-collector.md#once-calls-allocate-nothing). G1's barriers count in the rows above. |
| Signatures, digests, LZ4 and the SQS protocols | 29.8 | 31.1 | −1.3 | [At their floors](what-is-left-in-the-gateway.md#item-by-item) |
| Kernel | 70.6 | 73.9 | −3.3 | [io_uring gained nothing](staging-the-turn.md#what-each-change-gained) |
| **All** | **197.6** | **118.0** | **79.6** | |

So the passes over bytes and the kernel are level with the skeleton's, and are half of what we spend. The gap is eight layers of 7 to 14 µs each.
`ff4eea3` took 239 to 265 µs on that machine a few minutes later, so there the skeleton itself carries only about 2.2 times its messages a core.

After the first round, such a pair gave 266 µs (user 175, kernel 91; generator 87) against the skeleton's 137 (53, 85; 93). A profile on 32 cores was then as flat as before the rebuild.
Of its 269 µs the kernel had 88, transport 27, HTTP 22, signatures 16, the stream 14.5, routing and storage 13 each, bodies and the JVM's threads 12 each,
the protocols, the engine and Raft 10 each, the state store 9 and actions 6.

## What does not explain it

Each is against the first round's build with defaults, on the same machine.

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

On that build, user time over the generator's was 1.87 with defaults, 1.74 with 3 shards, 1.73 with 600 queues, 1.62 with 60 queues on 3 shards and 1.67 with 200-byte bodies, in one run each.

## What we got wrong

- **Allocation was a small part.** Bumping a pointer is cheap, and a young object that dies costs nothing more. A pooled slot must be found, cleared and given back, and is as cold as the object that it replaces.
- **We counted bytes at each step because they are steady,** and every layer met its count. User time was too noisy on a loaded machine to tell us that nothing was being gained, until the layers met.
  One thin path, timed alone and first, would have told us.
- **The seams stayed.** A call still passed a dozen layers one at a time. The skeleton runs each of a few short loops over a whole batch.

What is left fits a fixed cost for each call, which does not depend on queues, shards or bytes: a long path of code that is cold each time a call runs through it. That is an inference,
since these machines have no counters. The second round ran single stages over many calls, and user time over the generator's fell from about 1.9 to between 1.45 and 1.65.
The layers still hand calls to each other one at a time.
