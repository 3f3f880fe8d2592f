# A capacity for each node, and fewer moves

**Decision.** The catalog holds a capacity for each node that has shown that it cannot carry an even part of the leads. The preferred nodes and [the plan for a lost zone](one-owner-for-leads.md) both go by it.
A lead moves only from a node with over 107% of the average, or to one with under 90%. [Placement](../docs/internals/placement.md#leads) has the rules.

## The problem

Since shares were deleted, a node led all its shards or none. Three things showed the price.

| Where | What we saw |
|---|---|
| `BalancingTest`, where three nodes of nine carry three leads of their four | Their links stayed full for good. |
| 27 machines at 150,000 messages a second, over HTTP/1.1 | Links were the limit. There were 11 ejections in 80 s, five of them of two nodes. Preferred nodes changed over 400 times in three minutes. |
| The same over HTTP/2 | The slowest 1% of calls were on five machines whose hosts withheld 0.6 to 1.3 of their 8 cores. Their round trips were 15 to 23 ms against 5 to 10, which no rule noticed. Shards changed hands 32 times a minute with no fault. |

## What a capacity is

| Option | Verdict |
|---|---|
| A share that each node announces, as before | Reasoned only. Nodes hear it at different times, so they would work out different plans. |
| A ceiling: the traffic at which the node was strained | Reasoned only. After the loss of a zone the other survivor takes all the rest, so one wrong ceiling would leave it 78% on three nodes. |
| Work for each second of processor time | Reasoned only. Turns grow with the load, so a busy node looks quicker. And it says nothing of links. |
| **A percentage of a sound node's part** | Chosen. Only ratios count, so nodes that are all cut lead evenly again. |

The balancer needed no new rule. What a node should not take counts as traffic that it has already. A cut is to 60%: by the arithmetic, two thirds would move only one lead of six beside a dead zone, and leave that link full.

## What cuts it

| Sign | Result |
|---|---|
| Far slower than most partners, or twice their round trips, in two surveys | Both known bugs of `BalancingTest` pass, on their old seeds and bounds. The partners no longer have to be under 60% busy, which at a peak they never are. |
| A second ejection within 5 minutes | One ejection may be a fault that has passed, and one during a warm-up does not count. A real node that shared its core with the generators was cut 2 s after its second. |
| Round trips half as long again for 30 s | For the five machines above. A node that is merely farther away has the same figure, so it must also be twice its own quickest. `SlowNodeTest` has both. |
| Loops that are 4 ms late beside punctual ones | **Not taken:** see below. |

**A node with half the speed.** We gave one simulated node of three half a core, and counted late loops as strain. With two shards a node, the first cut moves nothing, and the second overloads a peer. That rule was one more condition in `LatencyProbes.judge`.

| Load, % of the ceiling | Slowest call without it, ms | With it |
|--:|--:|--:|
| 60 | 71 | 137 |
| 65 | 102 | 113 |
| 70 | 161 | 143 |

Its peers were 82 to 99% busy and on time, so neither load nor lateness says whether they have room. So a slower processor is still relieved only once the node is ejected, or its round trips show it. Finer shards might change that verdict.

## Fewer moves

The balancer took any chain that gained 4% of a node, and 1% while any node was underused. One shard that outweighed a node made all others underused for good, and weights are only good to 10%.

We ran the planner on computed Zipf weights, for 27 nodes, 108 shards and 20 seeds. It first balanced a new cluster, with trades that take a few rounds. Then 50 weights changed by 15%, one at a time.
The busiest node is the mean over those 50, among nodes with several leads.

| Rule | Leads moved at first | After the 50 changes | Busiest | The same with no queue widened: first; later |
|---|--:|--:|--:|---|
| Before | 98 | 38 | 1.124 | 235; 55 |
| From over 110% or to under 90%, for 4% | 58 | 11 | 1.130 | 132; 11 |
| The same, but 1% to the underused | 65 | 14 | 1.129 | 174; 34 |
| And a lone shard's node is left out of the average | 65 | 14 | 1.128 | 161; 22 |
| **From over 107%, and 1% to the underused from any node** | 67 | 13 | 1.124 | 163; 20 |

110% broke `WeightedPlannerTest`'s bound for three nodes, and without the 1% from overused nodes five growths of 40 left a node underused, where four may. Trades also rest for a minute after any survey that finds a node strained.

## Elections on full links

That first run logged 64 silent leaders. 43 came from replicas that had just been traded away, and deposed nobody. The other 21 were about eleven events, while links were full.
A follower now counts a heartbeat's period plus the measured round trip as a gap that it has seen, so its timeout grows by twice that round trip.

## What is left

- Only the first sign has run on 27 machines, where it made nine changes in ten minutes. Their gain was not measured.
- A hot shard still ejects one leader after another until its queue is widened. Capacity cannot help a node that leads nothing else.
- A cut lasts 5 minutes at least, though a host's neighbours may leave sooner.
- `tideq status` does not show capacities. The catalog's leader logs each change.
