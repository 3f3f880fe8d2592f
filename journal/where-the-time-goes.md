# Where the time goes, on 27 machines

## The questions for separate machines

The admission, the owner of leads, HTTP/2, cold files and the catch-up budget have run only on three to nine nodes of one machine. The brief's peak needs about 370 cores with its generators, so one machine cannot say:

1. What is the ceiling of 27 nodes, beside the bare network's and the last release's on the same machines? What is full there?
2. At 150,000 a second, where does a send's time go, and how much of it is the machines' own floor? Which machines are last, and why?
3. Does that rate hold through a power cut, a starved machine, a zone's loss and return, and a rolling restart?
4. Does it hold through the shipped balancer, with all of the load?

The smallest cluster that answers them is that of [the last run](where-the-other-half-goes.md): 27 nodes of eight cores, and 39 generators of four. One more machine records a history for the checker.

## The machines

Virtual, with AMD EPYC cores whose hosts took from nothing to nearly three of the eight. Packets pass through a tunnel that runs on **one thread** of the same machine, and pays by the packet. An idle round trip took 3.5 ms.
A process could open 20,000 files, so a node took 14,063 connections. Nodes had TLS, `memoryMb: 10240` and 108 shards. The load was that of [the manual](../docs/internals/benchmarking.md#the-runs-on-27-machines), routed to leaders.
Each figure is one run, and every message passed the generator's checks unless we say otherwise. `benchmarks/hosts/sample.py` watched each machine, and `report.py` joined the results.

## The table

Build `fb0ca812`, at 150,000 messages a second over HTTP/2, for the minute that began 100 s into the run. The two busiest queues had been widened by hand.

| A send, in ms | Typical | Mean | Slowest 1% | Counted by |
|---|--:|--:|--:|---|
| **As its client saw it** | **25** | **33.3** | **123** | All generators' histograms, from the intended time |
| **The limit:** two round trips and a sync, on idle machines | **8** | | 13 or more | A byte to a node and back, 4.0; the same between nodes, 3.5; a synced write, 0.6 |
| The same probes, on the loaded machines | 13 | 19.6 | 51 or more | 4.7, 7.7 and 0.6. A probe waits for the tunnel and for a core, as a call does. |
| Inside the node that was called | 17 | 22.1 | 93 | `tideq_call_duration_seconds`, read between its buckets |
| Of that, waiting in a line | 0 | 0.02 | | `tideq_flow_waited_seconds`. Nearly all was for a leader that was changing. |
| Of that, young collections | 0 | 0.01 | 17 | One pause of 17 ms in 23 s a node |
| Of that, computing | 0.3 | | | The three calls of a message take 324 µs on three nodes |
| Of that, neither wire nor disk: waiting for a loop's next turn, at each of about seven steps | 8 | 9.6 | | What is left |

| The 27 machines | Half | 90% | The last |
|---|--:|--:|--:|
| Mean time of a send inside the node, ms | 19 | 40 | 45 |
| Cores in the node's loops, system calls included | 1.68 | 2.07 | 2.25 |
| Its fullest loop | 0.68 | 0.78 | 0.82 |
| Cores in the log's writer, RocksDB and the compilers | 0.11 | | |
| **The tunnel's one thread** | **0.64** | **0.72** | **0.73** |
| Cores in the rest of the machine's network, outside the node | 1.1 | 1.3 | 1.4 |
| Loops that were ready, and waited for a core | 0.15 | 0.53 | 0.68 |
| Cores taken by the host | 0.02 | 0.94 | 1.26 |
| Idle cores | 3.9 | 4.5 | 5.0 |
| The disk's busy share, at 49 MB/s | 0.13 | 0.25 | 0.28 |

**The last ones were last because their hosts took their cores.** Five machines had lost 0.55 to 1.26 cores, and their sends took 34 to 45 ms, of which 11 to 28% were over 50 ms. The other 22 had lost at most 0.26, and took 15 to 24 ms, with 2 to 5% over 50.
It was not more work: two of the five served under 4,000 sends a second, and the quickest node 6,400. Yet three of the five kept over 5,800, since the plan knew nothing of a node's speed.

So the typical send takes three times the limit. A third of it is the idle network, a fifth is the queue in the tunnel, and a third is [turns that we chose](turns-sockets-and-syncs.md) to save CPU. The machines mostly wait.
The slowest 1% are the starved machines' calls, and ours to mend by moving leads off them.

## The ceiling

Closed loops of 39,000 messages, on the same build and machines.

| | Messages a second | µs a message | Packets a message | The tunnel: median and fullest | The fullest loop |
|---|--:|--:|--:|---|--:|
| The bare network: `bare.c`, a connection a call | 373,000 | | | | |
| HTTP/1.1 | 172,000 | 316 | 10.3 | 82 and 97% | 63% |
| HTTP/2, one socket from each of 117 threads to each node | **284,000** | 230 | 3.8 | 68 and 80% | 72% |

These machines are slower than those of the last run, whose bare network carried 462,000 and the cluster 227,000. The share is the same: 46% for 49%.

**A wrong guess.** We first put the tunnel's limit down to bytes: a message moves 23 KB through its nodes, twice the bare program's, which would give 183,000. HTTP/2 moves the same bytes, and went 65% further. The limit is packets.
With it nothing was full, so a wider window would have served more.

## 150,000 over HTTP/1.1 did not hold

That is 87% of these machines' ceiling, and it failed twice.

| Run | Served | Send p99 | Why |
|---|--:|--:|---|
| From cold, with no `Width` set | 143,000 | 21 s | The busiest queue got 8,000 to 9,000 of its 13,000, and was never widened. The other generators had a p99 of 0.1 to 1.3 s. |
| With widths set, beside 100,000 idle polls | 143,000 | 20 s, and a median of 2 s | Pools grew until nodes met their limit on connections. They then closed 1,200 a second that were about to be used, and clients dialled 4,000 a second. |

Once a call takes over 40 ms, the kernel acknowledges it and its answer with packets of their own. Those were 33 to 42% of the clients' packets in the second run. So a full tunnel makes itself fuller.

In the first run the busiest queue went from replica to replica, and each was ejected as slow in turn. Leads were planned anew 564 times in three minutes, and 40 replicas were traded as the load climbed. 64 elections began with no fault made.

## Faults at 150,000

A fresh cluster of `9604cdc9`, which [widens sooner](widening-unasked.md#a-wait-that-never-ended) and shares leads by capacity, over HTTP/2 with nothing set by hand. It widened the busiest queue 54 s after the load began.
In calm the p99 was 160 to 250 ms, and the slowest send of each 5 s took 0.3 to 0.7 s. The history checker ran beside it, and found no violation.

| Fault | Rate in the worst 5 s | Slowest send through healthy nodes | The last release, earlier, over HTTP/1.1 |
|---|--:|--:|---|
| 32 busy loops starve a machine for 30 s | 99% | 2.5 s | 99%, 2.8 s |
| A node is cut off and killed, and starts 10 s later | 99% | 0.6 s, and 1.9 s at its return | 99%, 4.2 s |
| A zone is cut off for 40 s, from the clients too | 93% | 1.3 s | 96%, 1.6 s |
| It returns | 99% | 1.6 s, and 6.6 s when its leads came back | 90%, 7.9 s |
| All nodes restart | 91% | **18 s,** and 28,000 attempts got 503 | 96%, 9.2 s |

The last column is of other machines and another protocol, so it is no comparison of builds.

**Our restarts were harsher than the manual's.** The script stopped three nodes of a zone every 10 s, and went on to the next zone after 50 s, without waiting for them to be ready. We had timed it on an idle cluster, where a restart took 8 s.
Under load one took 22 to 84 s. A stop took 5.7 s. Loops then stood still for 2 to 3 s at a time, 76 times in all. Every warm-up was cut short, by its time limit or since the node was needed, and four had carried no message.
So cold nodes took leads, and those shards backed up for seconds.

**A wasted run.** We gave the generators a start that was 2 s away, and they refused it. The faults then ran on an idle cluster for seven minutes, before we looked.

## Backups at 150,000

One MinIO server took the cuts. Backups were off for 45 s, and then on for 120.

| | Off | On |
|---|--:|--:|
| Cores in a median node's loops | 1.67 | 1.63 |
| Send p99 of each 10 s, ms | 123 to 205 | 102 to 205 |

So their cost is below these machines' noise. The last cuts came every 10.0 s. They stored 5.1 GB while clients sent 77, which is 6.6%.

## The balancer

Each generator was to call through an HAProxy on its own machine, with the shipped file and two threads. Only eight of the 39 were set up in time, so the cluster had a sixth of the load.
Even so five of the eight fell behind: HAProxy took 1.3 to 1.7 cores for 3,200 to 4,300 messages a second, and its machine had half a core idle. That is about 400 µs a message, or 60 cores for the peak, which is more than the nodes take.

## Again, beside the last release

Other machines of the same kind, whose bare network carried 403,000. `641eee0c` ran first and then `c4cbfbe6`, once each, with the same generator and with widths set by hand. By then the new build had [another admission](admission-by-turns.md) and quieter leads.

| | `641eee0c` | `c4cbfbe6` |
|---|--:|--:|
| Ceiling over HTTP/1.1, with 39,000 under way | 158,000 | 165,000 |
| Ceiling over HTTP/2, with 78,000 under way | | **294,000,** at 248 µs. The tunnel was 74 to 88% busy, and the fullest loop 75 to 83%. |
| At 110,000 over HTTP/1.1, from dialling pools: send p50, and the p99 of each calm 5 s | 24 ms, and 94 to 254 | 25 ms, and 111 to 164 |
| A zone is cut off for 25 s: the worst 5 s, and the slowest send | 88%, 15 s | 85%, 15 s |
| It returns: the slowest send, and the greatest backlog | 14 s, 127,000 | **21 s, 278,000** |
| Three nodes of a zone restart: the slowest send | 15 s | 6 s |
| They are ready after | 29 to 33 s | 32 to 44 s |

**Over HTTP/1.1 the new build is no better, and at a zone's return it was worse.** Two zones of these machines cannot quite carry 110,000 that way, so both runs were overloads: clients dialled 70,000 to 85,000 times in the cut's first six seconds.
Over HTTP/2 the same cut, at 150,000, had cost 1.3 s. What decides a stall here is whether waiting makes connections.

**The last release's runs were not wholly checked.** Seven generators began its first run 30 s early, with another seed, so the parts of the two shared queues took each other's messages for changed ones. Its ceiling is of the 30 s in which all were warm.
Three of the 39 had not finished counting its second run when we stopped it. The new build's runs passed.

## What stands in the way

| Goal | What is full | The measurement |
|---|---|---|
| 300,000 over HTTP/1.1 | The tunnel, by packets | A bare program gets 373,000 to 403,000 with six packets a message. We need ten, and get 41 to 46% of that. |
| 300,000 over HTTP/2 | The tunnel and the fullest loop, together | 294,000 over 40 s, and 301,000 in the last ten |
| A p99 of 44 ms at 150,000 | The machines | One bare round trip between loaded nodes has a p99 of 51 ms, and a send needs two. Ours was 123. |
| No send over 1 s in a fault | Dials, and cold code that takes leads | The tables above |
