# The peak on 27 nodes

**Decision.** The manual says that 27 four-core machines miss the peak of 150,000, sizes for the 4,100 a second a node that they held, and advises setting `Width` beforehand. No code changed for these runs, and the faults below are open.

## The problem

0.1.0 needed 48 such machines for the peak. The data path had since been rebuilt, and routing, cells and widening had each been tried on at most 18 nodes.
[The manual](../docs/cluster-performance.md) has the method and the figures that stand. The runs are of `fb90d256`, on one cluster and within half an hour, but for the last two.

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
