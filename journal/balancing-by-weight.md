# Balancing by measured load

**Decision.** Lasting changes of a shard's traffic and bytes become weights in the catalog, and the planner passes leads and trades replicas by those. Trades now keep within [cells](cells.md).

## The problem

Every node led four shards, and that was called even. With 60,000 Zipf queues on 27 nodes the busiest leader then carries 3.0 times the mean, and 1.5 to 2.3 times once the largest
queues are widened (computed, not run). A cluster is as fast as that node.

## Weights, not readings

A planner that reads rates directly has a new input every round, and nothing proves that it stops. So measuring and planning are apart. Samples pass through a `Gauge`, and
only a lasting change is written to the catalog as a weight. The planner sees constants, under which every step lowers a sum, so it ends. This also gives every node the weights for placing
new queues, and a new catalog leader starts from them and not from counts, which would undo everything.

- **Shares, not rates.** A day's rise and fall then changes nothing. When traffic is too low to weigh, the weights stay.
- **A streak, not a moving average** (reasoned only). An average creeps through the dead band after a step, and each crossing would move leads again. Four samples on one side give one change.
- **Swings.** The wait doubles when a weight turns back. A load that swings every minute causes 6 changes in an hour, not 60 (`GaugeTest`).

## Leads alone are not enough

The first placement makes nine separate sets of three nodes, and a lead cannot leave its set. So replicas must move too. Moving a heavy replica one way would be undone by the rule for counts,
and memory is divided by the number of replicas. Replicas are therefore traded in pairs, judged on traffic and bytes together.

At first a node with one huge shard went on trading its lightest ones for still lighter: 976 moves on 999 nodes, for nothing. A trade must now shift 2% of a node, which left 564.

The busiest leader on 27 nodes, over 12 assignments of queues:

| Trade above | Least gain for a lead | Middle and worst | Replicas moved | Replica sets, from 9 |
|---|---|---|---|---|
| 110% (chosen) | 4% | 1.14, 1.17 | 6 to 28 | 15 to 33 |
| 105% | 4% | 1.11, 1.17 | 14 to 42 | 23 to 41 |
| 105% | 2% | 1.10, 1.14 | 14 to 42 | 23 to 41 |

Three points are not worth half as many moves again, and weights are only good to 10%. What is left comes from four leads a node being coarse, and from shards that alone exceed a node.
Automatic widening would remove the latter. We first left it to the operator, since a width can never be lowered, and [built it later](widening-unasked.md).

The first model of widening put new parts on random shards, and left a node at 1.66 on 81 nodes. That showed a real flaw: weights lag, so queues widened together
would all have picked the same light shards. Parts now avoid shards that have wide parts already.

## Cost

The survey existed; it gains a counter and a size for each replica, and the leader an addition for each call. One plan for 999 nodes and 3,996 shards with no queue widened took 26 ms on a busy machine, and
comes every 10 s. The searches have fixed bounds, and serve the busiest nodes first.

## On real processes

All on 12 cores shared with other work, so these say what moved and nothing of speed. 60,000 Zipf queues, and every message passed the generator's checks.

| Cluster | Load | What happened |
|---|---|---|
| 9 nodes, 36 shards | 3,500 a second, the first queue at width 3 | Within 23 s of the first weights, 18 changes of preferred leader and 4 trades. Then nothing moved for the remaining 80 s. Leaders carried 89 to 112% of the mean, with 2 to 6 shards each. No attempt failed. |
| 3 nodes, 32 shards | 4,000 a second for 200 s, beside the nine | One lead moved, once. The nodes were overloaded and answered 7,938 attempts with 503, so the samples were noisy. |
| The same, without the nine | The same | Two leads moved, once. The cores were still short, and 6,691 attempts got 503. |
| 9 nodes | 1,200 a second | Nothing: no shard reached the 500 a second at which weighing begins. |

In simulation, 9 nodes with 108 shards grew to 27 under light, even traffic in 17 s, to exactly 12 replicas and 4 leads each.

## A collision

The weights took catalog table 9 in the same minutes as the admin keys did. Both changes merged cleanly, and each table would have decoded the other's entries. A node now checks the numbers when it starts.

## Why growth stayed uneven

After 9 nodes grew to 26 on separate machines, they led 59 to 169% of the mean. We had blamed a node that was going silent. The planner, run on computed weights, showed two faults of its own.

- **Growth evens out numbers, not traffic.** Straight after it, leaders carry 58 to 138% over 20 assignments of queues, and only trades mend that. But trades rested for three times as long as
  *any* moves had taken: 405 s after that growth, which had 90 s of load left. Now only trades earn a rest.
- **Nothing looked at the lightest node.** Both leads and trades only lowered the heaviest.

Of 40 assignments, after a growth from 9 to 27 nodes:

| Least gain for a lead | Trades for a node under 90% | Lightest leader: worst, middle | All within 15% | Replicas traded |
|---|---|---|---|---|
| 4% (before) | No | 0.75, 0.89 | 26 | 17 |
| 1% always | No | 0.84, 0.91 | 37 | 17 |
| 1% while a node is under 90% | No | 0.69, 0.91 | 34 | 17 |
| 4% | Yes | 0.71, 0.91 | 33 | 21 |
| 1% while a node is under 90% (chosen) | Yes | 0.82, 0.90 | 36 | 21 |
| The same, and no chain may leave a node below the lightest | Yes | 0.86, 0.91 | 38 | 21 |

"1% always" looks as good and is simpler. We did not take it, since weights are noisy and it would pass leads for ever in a cluster that is even already; that was reasoned, not run.
The last row needed two more conditions in the search, for a gain within the noise of 40 draws. The price of the chosen row is replica sets: up to 40 on 27 nodes, where there were 33.

On real machines, with the rest and the 1% but not yet the new trades, leaders carried 90 to 119% within a minute. One node stayed at 119% for as long as we watched, which fits a shard that alone outweighs a node.
`status` did not name a queue, since at 15,000 a second no part had 1,000 sends. Widening the next six queues by hand gave 91 to 107%.

## A planner that blocked the catalog

On 1,000 nodes in zones of 360, 320 and 320, the catalog's replicas used half a core with nothing to do. The larger zone's nodes are the emptiest for good, and can take nothing, since each shard has
a replica there. Every plan tried all 360 for each of 8,000 replicas. It now first asks whether the emptiest node of any free domain would do: 15 to 23 ms for such a plan, against 280 to 310,
and a 256 MB node has the slower compiler. The simulated 999 nodes had equal zones, and the simulator charges nothing for CPU.

## Staying still

Replicas were seen moving five minutes into steady traffic. We had argued that balancing ends under constant weights, and that weights seldom change. Both hold, but trading stops just inside its
tolerance, so one late change of one weight can begin it again. `TradeGate` now notes each node's weight when the planner finds nothing to do, and allows no trade until one has drifted by a tenth of a node.

`TradeGateTest` runs the gauges and the planner for an hour of noisy samples on 27 nodes. Replicas moved after the first three minutes, over 12 seeds:

| Noise in a sample | No cells, before | With the gate | Cells of 9, before | With the gate |
|---|---|---|---|---|
| 3% | 0 to 6 | 0 | 0 to 4 | 0 |
| 8% | 0 to 10 | 0 | 0 to 10 | 0 |
| 15% | 10 to 26 | 0 to 14 | 10 to 94 | 0 to 28 |

The price is that a node can drift to 120% before it trades. Leads are not gated, since they are cheap to move. The gate is in memory, so a new catalog leader looks once more.
That this was the cause on the real machines is inferred: the long run was not repeated.

## Not built

Weights by a node's speed. Seen from outside, the median machine of a saturated cluster was 88% busy, so the gain would be a tenth at most. And a machine's speed changed from minute to minute, with its neighbours.

## The planner's results

The busiest leader's traffic against the mean, for 60,000 Zipf queues. These are the planner's results without cells, on computed weights, over 12 random
assignments of queues (`WeightedPlannerTest -Dseeds=12`), with the queues that `status` names [widened](../docs/apps/wide-queues.md) once as it advises.

| Nodes | Shards | By count alone | Balanced | Replicas moved | Replica sets, before and after |
|---|---|---|---|---|---|
| 3 | 32 | 1.08 to 1.34 | 1.01 to 1.04 | 0 | 1, 1 |
| 9 | 36 | 1.42 to 1.81 | 1.04 to 1.11 | 8 to 12 | 3, 5 to 13 |
| 27 | 108 | 1.45 to 2.31 | 1.06 to 1.17 | 6 to 40 | 9, 15 to 40 |
| 81 | 324 | 1.91 to 2.50 | 1.12 to 1.43 | 54 to 106 | 27, 79 to 109 |
