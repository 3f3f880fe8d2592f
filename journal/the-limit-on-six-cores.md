# The limit on six cores

**Decision.** Links pass Netty's pipeline by. Clients spill to the shards' threads later, which was [taken back](the-saturated-rate.md). Replies are passed on and written sooner, and the log's writer gets a busy core at once. The collector stays as it is.
**Twice the messages a core is missed, and so is 155 µs.** Past the target, in one pair of runs, the usual p99 was a third or more lower than the last release's. They did not clearly raise the highest rate within it.

## Method

Three nodes with TLS shared six cores of a quiet virtual machine, with two loops each, and the generator had ten. Two such clusters ran side by side, on 60,000 queues. Each was warmed for 52 s in a closed loop of 2,048, and then offered one rate after another.
Every message passed its checks. A [patch](the-limit-on-six-cores.patch) has the switches and the driver, of which `benchmarks/per-core.sh` is the plain form. That script has run only on a busy machine.

**Each visit lasted 7 s, or 3 s with switches,** and a backlog sometimes outlasted its rate. So a cell has the send p50, the p99 of the median tenth of a second, and the p99 of the visit, in ms. The ten minutes were not run.

## Where the time goes

One visit at 17,000 a second, where a send took 8.7 / 14 / 17 ms:

| Thread | µs a message | Share of a core on each node |
|---|--:|--:|
| For clients | 143 | 81% |
| For shards and links | 73 | 41% |
| The log's writer | 10 | 6%, and 13% waiting for a core |
| Compiler, RocksDB and the rest | 14 | 8% |

**The clients' thread is the limit.** It stops resting at about 20,000 a second, and gets down to 101 to 130 µs only with long turns, in a closed loop whose median is 32 to 41 ms. Six cores then carry 22,000 to 28,000.
So 6,600 a core would need 150 µs with every core full, and about 120 within the target.

## Against `641eee0c`

One pair of clusters. The new build has the links and the spill, and not yet the last two changes. It also has all else that 0.4.0 had by then.

| Offered | `641eee0c`: µs | Send | New: µs | Send |
|--:|--:|---|--:|---|
| Closed loop | 247, at 23,000 | 39 / 70 / 78 | 242, at 23,700 | 39 / 60 / 78 |
| 14,000 | 331 | 9.7 / 16 / 123 | 313 | 9.2 / 15 / 213 |
| 17,000 | 292 | 14 / 24 / 279 | 277 | 16 / 27 / 238 |
| 20,000 | 274 | 33 / 64 / 295 | 256 | 27 / 43 / 70 |
| 22,000 | 256 | 47 / 88 / 172 | 250 | 28 / 45 / 147 |
| 24,000 | 256 | 311 / 579 / 754 | 238 | 53 / 89 / 115 |
| 20,000 again | 272 | 37 / 62 / 147 | 272 | 23 / 36 / 57 |
| 17,000 again | 316 | 12 / 21 / 43 | 275 | 13 / 21 / 41 |

Neither held 20 ms over a whole visit. A usual tenth held it at 14,000 in both, which is 2,300 a core. The best visit of any cluster was the 17,000 above, or 2,800 a core, with a smaller young generation. This host was slower than the one that gave 3,300.

**The [worse tail in calm](first-timing-of-the-new-controls.md) did not show:** at 14,000 and 17,000 the builds' usual tenths are alike. It was not sought again on 16 cores. Syncs one turn apart changed nothing clear at 20,000, and the length of a turn was not varied in calm.

## Each change

At 20,000 a second, in two warm clusters, of which one had the smaller young generation. Four visits with a median of 45 to 344 ms are left out: a step up in rate, a first visit with replies sooner, and both with links through Netty, whose code had gone cold.

| Setting | Send p50 / usual p99 | |
|---|---|---|
| Links and the later spill | 24 / 43, 20 / 34, 22 / 36 | |
| The spill as it was | 30 / 51, 24 / 42 | It also cost 282 and 285 µs, for 258 to 263. |
| With replies passed on and written sooner | 20 / 43, 21 / 39, 23 / 38 | No gain shown by itself. |
| With the writer in short slices | 35 / 72, 28 / 47 | Both visits followed a disturbance. The writer waited 7 to 9 µs a message for a core, and not 31 to 34. |
| **With both** | 20 / 36, 18 / 35; in two other clusters 18 / 34, 22 / 36, which had 28 / 46 and 27 / 45 without | At 23,000: 17 / 33 and 43 / 78, for 115 / 193 and 78 / 153. Those without came first, and had the step up in rate. |

That is weak evidence, and the last two stay mostly since they remove waits that buy nothing. At 17,000 they gave 12 / 19 and 13 / 21, for 8.7 / 14 and 12 / 19 earlier in the same clusters, before those were overloaded.
On three busy cores, with syncs under 1 ms apart, short slices made the writer sync more often, for 4% more CPU and no better tail.

**The spill.** A thread that never rests counted as full, though its cost in a closed loop says that it could carry a quarter more. Its clients then moved to the thread for which a send waits six times. In a first run the median was 11 to 13 ms while that thread took 77 to 93 µs, and 25 or far more once it took over 100.

**Links.** Their part in user code fell from 5.5 to 6.1% of a profile to 3.8%. The rest is mostly BoringSSL, which allocates and copies each record.

## The budget by stage

Percent of the samples, without the compiler, with one thread a node on three busy cores. The loads differ, so only the first row shows a change. Both are from before that day's work on the gateway.

| Stage | Before: closed loop, 264 µs | After: 6,000 a second, even traffic |
|---|--:|--:|
| Links, in user code | 5.5 | 3.8 |
| Links and epoll, in the kernel | 4.8 | 5.1 |
| Clients' sockets, in the kernel | 16.7 | 15.1 |
| Clients' TLS | 6.5 | 6.4 |
| Gateway, with digests, LZ4 and encryption | 20.8 | 21.2 |
| The rest of transport | 5.0 | 4.8 |
| Routing, and the rest of `cluster` and `api` | 7.6 | 7.0 |
| Raft, and appends to the log | 9.7 | 9.6 |
| Stream, state store and engine | 13.3 | 13.5 |
| The log's writer | 6.9 | 8.6 |
| Other threads, sleeps and faults | 3.2 | 4.9 |

[Why the middle layers are slow](why-the-middle-is-slow.md) says why they were not rewritten.

## What gained nothing

| Tried | Result |
|---|---|
| A young generation of 48 MB, with a goal of 10 ms | Pauses of 10 or 11 ms at the median, for 20 to 25, but five times as many. The tail at 20,000 was no better. Even at 24 MB a pause scans 20,000 cards. The goal halves those, for 1% more CPU. |
| Shenandoah | No pauses, and the same limit: 12 / 19 at 17,000, and 27 / 45 at 20,000. So the collector is not what sets it, in runs this short. |
| Turns of 0.6 or 1.5 ms, syncs 1.1 or 3 ms apart, other turns and rations for clients | All ran in a cluster that was saturated at 20,000, where threads do not rest. |

**A wasted run.** We warmed in a closed loop of 512, which leaves the generator too few connections. At the first fixed rate sends took seconds, we infer from its dials, and the compiler was busy for the next minute. The host also withheld cores.

## What stands in the way

- **The clients' thread,** at 143 to 177 µs below its limit and 101 at best. We take the difference for its short turns, and for waking a generator that sleeps.
- **Two threads cannot share the work evenly** without putting clients in the way of Raft. One is 81% busy when the other is 41%. Nodes with more cores divide it more finely.
- `ThreadScaler` stays. A fixed number of threads would change nothing here, where both are always in use.
