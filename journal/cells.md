# Cells

**Decision.** A new cluster keeps its replica sets within cells. They had nine nodes, and [now have 27](where-the-other-half-goes.md#a-lead-could-not-leave-its-cell). The catalog records each node's cell, and the cells are formed anew only when the nodes change. Even numbers of replicas
come before whole cells. A cluster created without `cellSize` keeps its placement and has no cells.

## The problem

The same machines did 1.45 times as much a node as separate triples as they did as one cluster of 27. Each trade of replicas could add four links, without bound. And a cluster
began as separate triples, so a dead node's leads all fell on two heirs.

## The size

The planner's figures, for Zipf weights and 24 seeds (`CellsTest`). An heir is the busiest node that takes a dead node's leads, if followers win equally often.

| Nodes | Cell | Partners: mean, most | Replica sets | Busiest leader | Busiest heir | Replicas moved |
|---|---|---|---|---|---|---|
| 27 | 3 | 2, 2 | 9 | 1.10 | 1.76 | 35 |
| 27 | 9 | 6, 6 | 44 | 1.09 | 1.56 | 27 |
| 27 | None | 3.9, 10 | 27 | 1.13 | 1.69 | 23 |
| 81 | 3 | 2, 2 | 27 | 1.21 | 1.77 | 119 |
| 81 | 9 | 6, 6 | 133 | 1.20 | 1.60 | 101 |
| 81 | None | 4.6, 13 | 95 | 1.21 | 1.70 | 85 |

Then 18 four-core machines with TLS and eight generators, in a closed loop of 6,400 messages on 24,000 Zipf queues, with calls sent to leaders. Tenants had no homes yet. Each row is a fresh cluster, in this order,
measured for 22 s after 72 s of load, and from 5 to 19 s after a SIGKILL of one node. Every run passed the generator's checks.

| Cell | Messages a second | With a node down | Replicas moved | The last move began, after the first traffic |
|---|--:|--:|--:|--:|
| 9 | 65,900 | 57,900 | 14 | 28 s |
| 3 | 68,000 | 57,000 | 24 | 65 s |
| None | 67,800 | 53,300 | 18 | 47 s |
| 9 | 65,800 | 65,400 | 10 | 43 s |

**We expected cells to make a calm cluster faster, and they did not.** The three differ by 3%, which such machines drift by anyway. The first table says why: replication was never a mesh, and a node had four partners on average.
So the 1.45 more likely came from the links of gateways and clients. With a node down, nine did best both times, as its heirs suggest; but its two runs differ by more than it leads.

We chose nine, since a cluster is sized for a node down. The price is that 23% of the pairs of 27 nodes share a shard, against 8% for triples. A rebuild has two donors for each shard either way, but six in all against two; that was not timed.

## Where cells are kept

`anyShapeComesToRestAfterEachChange` draws sizes, zones and weights, and drains and adds nodes. It decided this.

| Cells are | Shapes that never came to rest | Also |
|---|---|---|
| Read off the placement for each plan | 32 of 144 | Growth from 3 to 27 nodes moved 537 replicas, where 288 do |
| Kept in the catalog leader's memory | 32 of 144 | A new leader formed others, and moved dozens of replicas for nothing |
| Stored (chosen), with one swap a cell at a time | 7 of 288 | A new leader moves nothing |
| The same, with the last two rules below | 0 of 960 | |

We first blamed the endless runs on shifting cells alone, and the second row showed that to be wrong. Cells by rank of node ID were only reasoned about: one removal would shift every later node.

## Swapping whole shards

Trades within a cell cannot even out cells, so two shards change places, in three trades. We did not store a shard's goal, since a placement is all that a move has, and its recovery is well tested.
A shard counts for the cell that has most of its replicas, so the reason for a swap outlasts its first trade. Three rules keep that from going round:

- A cell is in one swap at a time. Two that were each worth it overshot together, and were both undone.
- A trade is made only if the rest of its swap can be.
- A shard that lies in three cells is no half-made swap.

That it always ends is tested, not proved.

## Growth

Moving replicas towards their cell filled some new nodes past the mean, which then passed replicas on. Now nodes are filled to the mean first. From 9 to 27 nodes, 228 replicas move, where 216 would do without cells.
While a drained node has a replacement in its cell, nothing else moves to it. Before that rule, 25 moved in place of 12.

## The simulator

Its clusters had at most six nodes and three shards, and it charges nothing for links, so it could show none of this. Seeds from 10,000,000 on now have two cells. Four of the first 1,501 failed, all through the new shape:
in three, nodes of 2 MB rightly had no room in the catalog for wide queues on so many shards, and once a slow disk struck a node that no probe reached, and so wrote nothing. Such nodes now have 4 MB, and the victim holds a probed shard.

## The sizes side by side

| `cellSize` | 3 | 9 | 0 |
|---|---|---|---|
| Nodes that one shares a shard with: mean, most | 2, 2 | 6, 6 | 3.9, 10 |
| Pairs of nodes whose joint failure stops a shard | 8% | 23% | 15% |
| Busiest leader, against the mean | 1.10 | 1.09 | 1.13 |
| Busiest heir of a dead node, against the mean | 1.76 | 1.56 | 1.69 |
| Messages a second on 18 machines | 68,000 | 65,900 and 65,800 | 67,800 |
| The same, 5 to 19 s after one is killed | 57,000 | 57,900 and 65,400 | 53,300 |

The first four rows are the planner's results for 27 nodes and computed Zipf weights (`CellsTest -Dseeds=24`). The last two are single runs on four-core virtual machines with TLS, under eight
generators: `bench --queues 24000 --width 6 --follow-leaders --window 800 --connections 3072 --warmup 70s --part I/8`.
