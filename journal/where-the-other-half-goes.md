# Where the other half goes, on 27 machines

## The question for separate machines

Nine separate triples of 8-core machines would carry 314,000 messages a second. One cluster of the same 27 reached 170,000. One machine cannot say why: it has 32 cores where this needs 370,
and no tunnel. So, on the same 27 machines and in the same half hour:

1. What does the network alone carry when each generator calls three nodes, and when it calls all 27?
2. What do nine triples carry, and one cluster?
3. At the cluster's ceiling, which thread of which machine is full?
4. With no `Width` set, how long does a queue with 9% of 150,000 a second wait, and how even are the leads?

The first run answered those, and left these for a second:

5. Do shares of leads, in place of all or nothing, end the cascade of slow nodes? The simulator's links have no capacity, and loopback has no tunnel to fill.
6. What do longer turns, routed wide queues and another congestion control each gain, where packets are what is short?

## The machines' part

39 four-core generators, TLS, and closed loops of 32,000 messages. Each figure is one run, on machines whose hosts stole from nothing to four of their eight cores.

| | Messages a second | Against the row above |
|---|--:|--:|
| The bare network (`benchmarks/hosts/bare.c`), each generator calling three nodes | 618,000 | |
| The same, each calling all 27 | 462,000 | 75% |
| Nine triples, routed, on `89c4c314` | 364,000 | |
| One cluster, routed | 220,000 | 60% |

So calling many machines costs a quarter by itself here: the tunnel runs on one thread, and merges only packets for the same machine. If that quarter carries over, one cluster can reach about 272,000 on them, and the rest was ours.
At both ceilings the tunnel's thread was the fullest on every machine: 82% in the median triple, and 77% with the worst at 96% in the cluster. No loop of a node passed 60%.

## What was ours

### Slow nodes made slow nodes

With the three busiest queues widened by hand, that build did not hold 150,000 at all: the p99 was 1 to 7 s with no fault made, which is worse than 0.2.0.
A node whose leads filled its link looked [slow](slow-nodes.md), and dropped them all. That filled its peers' links. Each relapse kept a node out eight times as long, and after a minute 14 of 27 declined leads.
The nine-node benchmark could not show it, since only one of its links is ever narrow.

| Option | Verdict |
|---|---|
| A limit on how many nodes may be out | Reasoned only. The one that is refused stays overloaded. |
| Drop one lead at a time, locally | Reasoned only. The round trips take 2 s to show relief, by which time all four have gone. Nor does a node know which peer has room. |
| Leave it all to the catalog's leader | Reasoned only. A faulty node must give way within 2 s, and also when the catalog has no leader. |
| **The node states a share, and stand-ins are planned by it. Only a lone outlier, or one whose processor or disk is at fault, drops everything.** | Chosen. In the next runs no more than four nodes were out at once. |

The planner needed no new rule: what a node does not take counts as traffic that it has already. So when all are short, all are equal again.

### A lead could not leave its cell

With shares alone, 150,000 still fell behind. One cell of nine led 34,000 a second, and another 65,000 with two starved machines in it. Only trades could mend that, and they made it worse:
32 moves in ten seconds took the p99 from 58 to 713 ms, as their snapshots filled the links. Trades now rest for a minute after any node has cut its share.

| Cell | Leaders' traffic at 150,000, but for starved nodes and wide parts |
|---|---|
| 9 | 3,300 to 13,100 |
| **27** | 5,000 to 7,400, of which the largest is one shard |

The second row also has weights that follow a change in 8 s and not 16, and turns of 1.5 ms. The price is that twice as many pairs of nodes share a shard.
A lattice would give each node six partners and still connect all. It was not built, since the first placement is part of the stored format, and so needs a new setting.

### The busiest queue was never widened

Widening waited for a loop at 80% for 30 s. But the queue filled its leader's link first, so it went from one replica to the next for two minutes, with sends of 13 s. A strained link now counts too, and three sightings suffice.
It was then widened 6 and 9 s after its cold start.

### A slow network made the node spend more

Turns followed the latency that was left of 10 ms. Here none ever is, so nodes took their shortest turns on all six threads. Forced settings, 12 s each on one cluster:

| Turn, and how full threads may be | Routed: thousands a second | µs a message | Any node called | µs a message |
|---|--:|--:|--:|--:|
| 0.3 ms, 60% (as it was) | 223 | 271 | 152 | 329 |
| 1.5 ms, 60% | 225, 243 | 238, 231 | | |
| 3 ms, 60% | 232 | 219 | | |
| 1.5 ms, 85% | 261 | 212 | 172 | 267 |
| 3 ms, 85% | | | 176 | 236 |
| The same, with calls' frames held up to 12 ms | | | 176 | 230 |

At 5 ms the ration of calls, which steered for that very length, cut itself to nothing.

## What gained nothing

- **Routing a wide queue to its parts' leaders** (`d262e078`), so that its forwarded calls would share a few full links. The queue fell behind at 13,000 a second. Spread over all nodes again, it worked off 190,000 messages in 12 s.
  Four nodes then take all its connections, just as they also take its parts.
- **Another congestion control.** We suspected BBR's small windows, since a link's round trip leapt from 10 to 200 ms. Its windows were over 1 MB, with hardly anything unsent, so the queue is in the tunnel. It was not tried.

## The next question for separate machines

With those mended, does the peak hold through a starved machine, a power cut, a lost zone and a rolling restart? And on top of full disks, while a machine is replaced? Nine nodes of one core each carry a tenth of that load.

## The third run, and what it mended

On `c38e5e35` and other machines, a zone's cut took the rate to 87%, and sends to 47 s. Two survivors with weak tunnels were full, and neither cut its share. A node's figure was the round trip to the quicker member of its worst group,
and a silent member counted as zero. So with a zone away nobody had a figure. The quickest peer that is heard is now a floor, and only those that are heard vote. Twice the peers' round trip now cuts a share too.
The same cut, on the same cluster, then kept 95% with sends of 4 s at most.

| Also seen | Cause | |
|---|---|---|
| A test of shares settled for only four seeds of eight | Cuts of two quarters overloaded those that took the leads | One at a time settles seven. |
| Clients' calls ended in doubt, 60 a second | At its limit on files a node closed connections in turn, and so those in use | It prefers one that has been idle for a second. |
| A queue got 1,300 to 2,500 of its 6,500 a second for 40 s, on nodes with idle cores, and was not widened | Probably the [ration](admission.md), which lingering had cut to eight calls a turn | Not seen after that was mended. Widening still goes by what a shard served, and would miss another such cause. |
| Ten nodes stopped at their start | We had changed builds under stored data, across an unreleased change to moved messages' records | The first deep backlog was lost to that, and filled again. |
| A rolling restart stalled for 9 s | Our script stopped nodes of two zones at once | |

## The last run, and what is left

[The manual](../docs/performance/separate-machines.md) has its figures. The routed ceiling was 220,000 before these changes, and 227,000 to 241,000 after them on other machines. The 261,000 above lasted 12 s, and was not seen again.
So the ceiling has hardly moved: what was gained is that the cluster stays near it. With any node called it went from 141,000 to 182,000.

- **The tunnel.** It is the fullest thread everywhere. Fewer packets to clients would need fewer, shared connections.
- **Dials.** Every send of seconds came with thousands of new connections: 60,000 in the ten seconds after the zone's return. Each lead that moves makes its clients dial. That they wait in their handshakes is inferred.
- **Look-ups.** For five and a half minutes after a widening, a send takes two commits in turn, one of them on the old shard. The p99 of all sends was 153 to 203 ms in those minutes, and 101 to 133 after.
  A filter of the old part's keys, given to each gateway, would spare nearly all of them. It was not built.
- **Widening for a weak machine's sake.** The second queue, at 6,500 a second, was widened in three runs of the last four, as its leaders were starved by their hosts. A good machine carries twice that.
- **Wide parts weigh too much,** since a forwarded call counts like one that came through the leader's own gateway. Their leaders' tunnels were 50 to 58% busy, and the others' 67%.
- **Trades** still begin when all nodes are saturated alike, since then nobody cuts a share.

## The deep backlog

Trades of shards with 2 GB each began as soon as the rebuilt node had caught up, just as its leads and their clients came back. That was the run's worst minute. They should wait, as they do after a strain.

Until the machine was destroyed, one good machine led the busiest queue alone, at 14,000 a second and a p99 of 133 ms. It was widened only when its leader changed.

**Two checks were botched.** The history checker waited for a healthy cluster as the machine was destroyed, gave up, and recorded nothing. And the backlog was recounted only by adding up the nodes' gauges, which are not of one instant.
That sum was 7.9 million too high just after the exact count of the fill, which is one shard counted twice. After the rebuild it was 91,708 too low, while at least five leads were moving.
One shard counted twice and a larger one missed would give that, but so would a loss, and the cluster was gone before we looked. A further run must count through the API.

## The deep backlog, counted

**The question:** were those 91,708 messages lost? One machine cannot answer it. It has no room for shards of 2 GB on 27 nodes, and its wipe and drain of 6 million was exact.
So the same run is made again at the same size. Each queue is counted through the API before the machine is destroyed and after the trades that follow its rebuild, the gauges are summed beside that,
a part of the backlog is drained and checked message by message, and the history checker starts before the fault.

**Nothing is lost by such a rebuild, and the gauges' sum was the wrong instrument.** This run was of `5217e075`.

| Check | Result |
|---|---|
| 46,800 queues, each counted through the API before and after | All the same: 839,999,940 |
| 80 million of them drained, at about 2 million a second | None lost, doubled or changed |
| `shard verify` of six of the rebuilt node's shards | Equal, with every body read |
| The 69 million messages of the load | None lost, doubled or changed |
| The history checker, for ten minutes | No violation |
| The gauges' sum, taken again and again under load | From 63 million short to 54 million over. Once it was 113,884 short, with 108 gauges of 107 shards: one counted twice and one missed, as we had guessed. With each shard once, it was over by the load's 2,000 or so. |

The first run's own backlog cannot be counted any more.

The rebuild took 260 s, against 330. Send p99 was 133 ms during it and 153 in the 105 s after, as leads moved. **No replica was traded this time,** probably since trades rest for a minute whenever a node backs off.
So the first run's bad minute did not come again, and this count does not cover a trade of full shards.
The start of the load was the worst part this time: from nothing to 150,000 in 19 s, it dialled 83,000 connections in 15 s, and the slowest send took 10 s.

The gauges also show something that we had not looked for. In 87 of 120 samples some shard changed leaders within the two seconds that a sample took. Nodes gave up a share of their leads 47 times in seven minutes,
mostly for round trips of 40 to 100 ms, and mostly took it back within ten seconds. On these machines that is flapping. Whether it costs more than it spares was not measured.
