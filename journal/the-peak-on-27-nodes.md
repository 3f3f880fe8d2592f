# The peak on 27 nodes

**Decision.** The manual says that 27 four-core machines miss the peak of 150,000, sizes for the 4,100 a second a node that they held, and advises setting `Width` beforehand. No code changed for these runs, and the faults below are open.

## The problem

0.1.0 needed 48 such machines for the peak. The data path had since been rebuilt, and routing, cells and widening had each been tried on at most 18 nodes.
The last section has the method and the main figures, and [a later entry](where-the-other-half-goes.md) goes on with larger machines. The runs are of `fb90d256`, on one cluster and within half an hour, but for the last two.

## Every run, in order

Each passed the generator's checks. Percentiles are the median generator's, and the worst one's. "Forwarded" leaves out calls on wide queues, and counts the warm-up, in which the routing table is still empty.

| Load | Measured for | Messages/s | CPU a message | Send p99 | Forwarded | Note |
|---|--:|--:|--:|---|--:|---|
| Closed, 13,800 | 20 s | 117,952 | 306 µs | 251 ms; 1.9 s | 4% | No queue is wide. The busiest tenant got 4% of the traffic and not 8.6%. |
| 100,000 | 30 s | 94,796 | 359 µs | 243 ms; 33 s | 18% | The busiest queue got 2,076 of its 8,650. |
| Closed, 27,600 | 30 s | 127,049 | 306 µs | 430 ms; 1.0 s | 6% | Three queues were widened unasked just before. |
| 120,000, with half of the busiest queue's share | 30 s | 114,406 | 333 µs | 326 ms; 591 ms | 17% | From here on widths are set by hand, and the busiest queue has generators of its own. |
| 135,000 | 26 s | 141,755 | 301 µs | 2.2 s; 9.0 s | 42% | It was working off what the ramp had left. The busiest queue fell behind. |
| 150,000 | 26 s | 142,636 | 307 µs | 4.5 s; 21 s | 67% | The backlog grew by 7,300 a second, and 1,337 attempts got 503. |
| Closed, 27,600, spread | 25 s | 104,188 | 376 µs | 251 ms; 407 ms | 83% | |
| Closed, 27,600 | 25 s | 130,449 | 296 µs | 330 ms; 532 ms | 8% | Taken for the ceiling |
| 111,000 | 600 s | 111,024 | 336 µs | 263 ms; 367 ms | 1.2% | |
| 111,000, with faults | 170 s | 111,005 | 349 µs | 8.1 s; 18 s | 15% | |
| `ff4eea3`: closed, 27,600 | 25 s | 105,437 | 478 µs | 1.2 s; 2.6 s | | Its JVMs had 75 s of full load before. 11,861 attempts got 503 and 1,873 were never sent, the warm-up included. |
| `ff4eea3`: the same, spread | 25 s | 101,593 | 407 µs | 257 ms; 1.1 s | | 20 attempts got 503. |

A first try of `ff4eea3` began before its nodes were up, and is void. In its two runs the busiest queue's look-ups were still going on. We had expected the rebuilt data path to show with calls spread too.
It saved 8% of the CPU a message there and gained 3% in rate, which is less than these machines drift.

The ceiling is a soft figure. A closed loop gives each generator an equal window, not its Zipf share. The look-ups of the widenings by hand were still running in the four runs before it, and ended in its warm-up.
Balancing had not settled either: it kept moving replicas through those short runs. Under the steady load it stopped after four minutes, and moved nothing in the remaining seven. No tenant was paced once the queues were wide.

## Pacing held back the queue that most needed widening

At 100,000 offered, the leaders of the two busiest queues logged their tenants as floods. The first got 1,400 to 3,600 messages a second for 45 s, while its leader's machine was busy for 1.6 of 4 cores.
A queue is [widened](widening-unasked.md) after 30 s at over 3,000, so we think that the pace kept it from qualifying. Its generator was short of CPU too, with up to 0.8 of a core stolen, and we did not separate the two.

We first concluded that it would never be widened. That was wrong: the next closed loop held it at 6,000, and it was widened four minutes after the first load. That gave it three parts. Whether an open loop alone gets there was not shown.

| For the later runs | Against it |
|---|---|
| Leave widths to the cluster | Each widening brings 5.5 minutes of look-ups, and the busiest queue's one generator reached only about 6,500 a second. |
| **Set them by hand, and drive the busiest queue from two machines** | These runs no longer show "no tuning by hand". |

## Routing fades under overload

Forwarded calls rose from 1% in a steady run to 67% at 150,000. The generator opens only a few connections at once to follow a leader, and ignores a hint while that node has not just answered.
We did not find out which of the two it was. Every open loop also opened all of its 8,192 connections a generator, so each ramp paid for some 190,000 TLS handshakes.
The nodes still completed more than in the closed loop, as they did in [0.1.0](separate-machines.md#third-round): a longer queue fills more of each packet.

## Stalls with no fault made

In the ten minutes, followers found a leader silent or stuck 129 times, and about half of those named node 12. In 18 s around the longest stall its host stole 1.15 cores, and a bare round trip to it took 87 ms at the median.
It passed its leads on as a slow node several times, and they came back. 862 of the 1,467 failed attempts and the send of 8.5 s fell in that half minute.
One message took 36 s soon after. That fits a receive whose answer was lost, and the visibility timeout of 30 s, but we did not trace it.

## The zone's return

The cut cost little: 18 nodes carried 110,000 a second. The return halved the rate for 10 s, and even the probe, which called only nodes that never failed, had sends of 18 s and 1,371 failed attempts.

We had made the cut as long as the generator's timeout, 15 s, which was a mistake. So in the same second nine nodes began to catch up, and some 60,000 attempts gave up and needed new connections.
1,139 of the probe's attempts were never sent, which points to ports that were busy with handshakes. But followers also found leaders in the healthy zones silent. A cut of 40 s, or a load balancer that closes a dead node's sessions,
would tell the two apart. Neither was run. The last message took 46 s.

The simulator has no TLS and no cost for a connection, so it cannot show such a storm.

## The floor

A script on each machine sent one byte to a neighbour ten times a second, and on the nodes it also synced a direct write of 4 KiB. It waited for a core like any other process, so its times include the scheduler's.
A round trip between nodes took 2.6 ms idle, 12 ms at 111,000, 19 ms at the ceiling and 43 ms with a zone cut off. The sync stayed under 1 ms at the median.
Tideq's 37 cores were under half of the 78 that its machines used. Most of the rest, we take it, is the tunnel.

The power cut dropped unsynced writes, but not those made with `O_DIRECT`, so it tested the stall and not the log's sync.

## The figures of `fb90d256`

| Goal | Measured | Verdict |
|---|---|---|
| 150,000 unbatched messages a second for ten minutes | 111,000 held. Offered 150,000, the nodes completed 142,600 and fell behind. | **Missed** |
| Send p99 of 20 ms, and 50 ms to a receive | 263 and 371 ms at 111,000. A bare round trip between nodes had a p99 of 53 ms. | **Missed** |
| A node loses power: the rate holds, with a stall of 600 ms at most | The rate held. The slowest send took 0.75 s through other nodes, and 15 s through that one. | **Missed** for the stall |
| A zone is cut off and returns: every shard serves within 1 s, and the backlog clears | 1.0 s at the cut. **At the return the rate halved for 10 s,** and sends took up to 38 s. The backlog cleared. | **Missed** |
| A ceiling of 300,000 routed, and 150,000 spread | 130,400 and 104,200 | **Missed** |

### Method

| | |
|---|---|
| Machines | Virtual, with 4 AMD EPYC cores and 16 GB. Their speed differs up to twofold. Packets pass through a tunnel on those same cores, so expect more of a real network. |
| Nodes | Default settings, but for `memoryMb: 10240`. 108 shards. |
| Load | Unbatched 4 KB JSON bodies over 60,000 Zipf queues of 3,000 tenants, from 23 generators on machines of the same kind. A message is a send, a receive and a delete. |
| The busiest queue | Its 8.65% of the load is too much for one generator, so two share it. It is [6 wide](../docs/apps/wide-queues.md), and the next two queues 3 and 2, all set beforehand. |
| Routing | The generators route [as the shipped HAProxy does](../docs/operations/deployment.md#load-balancers). No proxy is in the path. |
| Percentiles | The median generator's, with the worst one's in brackets. |

### Ceiling

Closed loops of 27,600 messages, measured for 25 s.

| Messages a second | This build | CPU a message | 0.1.0 (`ff4eea3`) | CPU a message |
|---|--:|--:|--:|--:|
| Routed to leaders | 130,449 | 296 µs | 105,437 | 478 µs |
| Spread to the least busy of all nodes | 104,188 | 376 µs | 101,593 | 407 µs |

0.1.0 ran afterwards on the same machines, under its own generator. Its routed run had only 75 s of warm-up, and 13,734 failed attempts, so that gap is probably overstated. With calls spread, the builds are level.

The machines are nearly full. At the ceiling a node's process used 1.4 cores, while its machine was busy for 3.0 and had 0.2 more stolen by its host.
The generators' machines were nearly as busy. A queue of waiting calls raises the rate to about 142,000, at a latency of seconds.

### Ten minutes at 111,000 a second

An open loop at 85% of the ceiling, with about 300,000 client connections, of which 100,000 held idle long polls. The [history checker](../docs/guarantees.md#checking-your-own-cluster) ran beside it.

| | p50, ms | p99, ms |
|---|--:|--:|
| Send | 42 (71) | 263 (367) |
| Send to receive | 65 (94) | 371 (535) |
| The machines' floor: one byte from a generator to a node and back | 8 (32) | 36 (197) |
| The same between two nodes; idle, it is 2.6 and 7 ms | 12 (35) | 53 (158) |
| A synced write of 4 KiB | 0.8 (1.4) | 10 (33) |

A send needs both round trips and a sync: 21 ms of its median. So at this load the floor alone is over the goal, though it does not explain the whole p99.

71.3 million messages passed the [checks](../docs/internals/benchmarking.md#what-is-checked), at 336 µs of server CPU each, and 1.2% of calls were forwarded, beside those on wide queues. 1,467 attempts failed and were retried.
**With no fault made, the slowest send took 8.5 s, and the slowest message 36 s to be received or deleted.** Most failures came while one node's machine was starved by its host.

### Faults at that rate

A further run had both faults, 65 s apart. The load called every node, with no health checks but its own and a timeout of 15 s. A probe of 500 messages a second, evenly over 2,000 queues, called six nodes that never failed.

| | The load | The probe's slowest send |
|---|---|--:|
| Before, for 10 s | 111,000 a second | 0.4 s |
| A node loses power | The rate held. Sends took up to 2.2 s, but for about 100 attempts that ran into the timeout. | 0.75 s |
| It starts after 10 s, and takes clients 27 s later | The rate held. Sends took up to 3.7 s. | 1.1 s |
| A zone is cut off for 15 s, from the clients too | 94,000 a second for 5 s, then 110,000, at a send p50 of 200 ms. Calls under way to that zone waited for the timeout. | 1.0 s |
| The zone returns | **57,000 a second for 10 s,** and sends of up to 38 s. It then ran at up to 152,000, and had caught up 55 s after the return. | **17.9 s** |

76,321 attempts failed, and 521 calls needed more than an SDK's three. All 22.9 million messages passed the checks. The history checker recorded 539,052 acknowledged sends over both runs, and found no violation.
The cause of the slow return is [not established](the-peak-on-27-nodes.md#the-zones-return): the clients' timeouts fell in the same second.
