# Admission by the length of a turn, in place of pacing

**Decision.** A saturated loop starts a ration of calls in each turn, by fair queueing, and steers the ration by how long its turns take. [The reference](../docs/internals/routing.md#admission) has the rules.
`Pacer`, `BaselineRate`, `Reprieve`, `Contention` and `TenantRates` are gone.

Figures are from three nodes of one core each, with TLS and 1 KB bodies, on a 32-core EPYC virtual machine whose disk and caches other work shared. They are single runs, and the same step varied by a fifth.

## The problem

Pacing steered a node to 40% load whenever a heavy tenant saturated it beside a light one. A backlog behind a full pool looks just like a flood, so a tenant that offered 60% of what its queue could carry
fell ever further behind after one stall. Each of the pacer's forty thresholds was an attempt to tell the two apart, and that cannot be done. So the rule had to be one that is right for both.

## What a quiet tenant needs

The belief had been that only an idle node is quick. We ran a closed loop of one tenant beside 200 messages a second of another:

| Messages under way | None | 32 | 64 | 128 | 512 | 2,048 |
|---|--:|--:|--:|--:|--:|--:|
| Messages a second | | 5,972 | 9,484 | 11,748 | 19,702 | 16,664 |
| Quiet send p50; p99, ms | 3.2; 18 | 2.2; 4.6 | 2.7; 7.4 | 4.6; 13 | 9.2; 22 | 12; 86 |

The delay follows the size of the batches, and not the load. A send waits out about six turns, on three nodes. So what must be bounded is a turn, and the loop need never rest.

## Choices

| Question | Chosen | Why not the other |
|---|---|---|
| The signal | A turn's length | A call's delay includes disks and links, and needs a baseline. [An earlier limiter](fair-sharing.md) failed on both. |
| A rate, a window or a ration a turn? | The ration | Both others can leave the loop idle while calls wait. |
| Where? | At the router and at the shards | Either can be the saturated one. With both, no node needs news of another, and long polls count, which take no credit. |
| When to widen | Its leader is saturated | A served rate of 3,000 sends a second is more than a slow node reaches, and far less than a fast one carries. Demand beyond a full pool cannot be seen, but saturation can. |
| When to refuse | After a second in line, and up to half a second more | A 503 costs about half of what a call does, and an SDK is back within 0.1 s. Sooner makes more work. Later, a client with a timeout of 2 s dials again. |

## How short a turn?

One tenant offered ten times capacity over 6,000 connections. The target was changed in the running nodes, in two runs.

| Target, ms | Flood's messages a second | Quiet p50, ms | Quiet p99, ms |
|--:|--:|--:|--:|
| No flood | | 2.9; 1.9 | 13; 8.7 |
| 0.3 | 7,926 | 6.4 | 90 |
| 0.5 | 14,118; 11,304 | 8.2; 6.7 | 31; 45 |
| **1** | 15,305; 13,150; 10,679; 12,615 | 12; 10; 8.7; 10 | 45; 86; 28; 70 |
| 2 | 15,174 | 22 | 78 |
| 5 | 14,812; 17,125 | 35; 43 | 123; 139 |

With data in memory, and rationing switched off and on in the running nodes:

| | Off | On |
|---|--:|--:|
| The flood's messages a second | 21,799 | 15,634; 18,534 |
| Quiet p50, ms (1.9 alone) | 86 | 7.4; 9.7 |
| Quiet p99, ms (10 alone) | 229 | 39; 102 |
| A closed loop of 90 tenants, messages a second | 17,418; 22,152 | 17,749; 22,244 |
| Its send p99, ms | 115; 78 | 377; 229 |

**The aim of a quiet p99 at most doubled is missed,** which [pacing mostly met](credit.md#the-floods) by leaving a flood a third of the capacity. Six turns of 1 ms explain the median. The tail was not traced:
on one core the collector, the compiler and the log's writer all take the loop's time. The last row is the price of fairness: at saturation the largest tenants do all the waiting.
Nodes with several loops were not measured.

## What went wrong

| Seen | Cause | Now |
|---|---|---|
| In the model, a flood over 200 connections gave a quiet p99 of 25 ms for 3 | Its turns stayed under a first ration of 128 | Rationing begins at 32 calls a turn, but only if that lasts 250 ms, so that a collection's backlog is not all charged to the largest tenant |
| That flood again, with batches all of one size | The first ration was the mean turn, so nothing ever waited | It begins at 32, and grows |
| In the model, calls waited at half of the capacity | One burst after a lull counted as a whole interval of large turns | An interval begins with its first turn. The runs on real nodes came before this. |
| 90 tenants at three times capacity kept 72% of it | Each waiting tenant added two calls to the ration, too few to get long turns | Short turns only if a few tenants' backlog is two thirds of the calls |
| In the model, a quiet call waited behind 25 later ones | New lines were put at the front | They have a queue of their own, as in FQ-CoDel |

## A second look

Single runs again, with 4 KB bodies and 2 ms between zones. The settings were changed in the running nodes.

**The quiet tenant's tail is waves.** Beside a flood, the mean turn took 1.4 ms, but 60 turns a second took 8 ms each, nearly all of it CPU. We infer that starting a call is cheap, so short turns admit more than the node carries, and the commits and answers then come together.
A call meets a turn in proportion to its length, so the ration is now steered by that mean. Three nodes, with a ceiling of 10,000 to 11,700, and a quiet p99 of 12 to 16 ms alone:

| Steering | Ration | Flood's messages a second | Quiet send p50; p99, ms |
|---|--:|--:|--:|
| Mean turn of 1 ms, as before | 15 to 19 | 9,285; 10,021 | 31; 377 and 23; 172 |
| Mean turn of 2 ms | 30 | 10,478 | 41; 221 |
| None: a fixed ration | 4 | 6,534 | 6.7; 37 |
| By length, **1.1 ms** | 8 | 5,660; 5,202 | 11; 229 and 9.7; 74 |
| By length, 2 ms | 8 to 21 | 6,188 | 9.2; 41 |
| By length, 4 ms | 22 to 53 | 10,686 | 20; 127 |
| By length, 10 ms | 66 to 143 | 11,864 | 49; 393 |

The last four rows had a bug, which they exposed. `Linger` had just begun to give slow calls long turns, so threads slept half of the time while calls waited. A turn that leaves calls waiting no longer lingers.

**A doubled p99 is out of reach on one core, if the flood is to have the rest.** A steady load of 70% with no flood already took the quiet p99 to 29 ms. Pacing met that aim by leaving two thirds of the node idle.
We did not lower the least ration to 4, because the largest tenant of a Zipf load passes for a flood on the node that leads it, and that node sets the cluster's ceiling.

**With nobody to shield, turns take 15 ms.** In an overload of nine nodes, steps with a mean of 5 ms carried 21,107, 20,297 and 23,392 a second, and those of 15 ms between them 27,726 and 22,772. The median delete went from about 120 to 190 ms.

These were reasoned from counts, and not timed one by one:

| Seen | Now |
|---|---|
| Long polls went 15 to 1 ahead of their tenant's sends, and so polled in vain. Deletes queued behind them, with a p99 of up to 6 s. | Deletes first, and then two polls for each send |
| Polls were refused after a second, though a retried receive costs an entry in the log | They get their wait besides |
| Up to 140 calls a second a node ran into their clients' timeouts within seconds of a shard's resuming, when nothing is refused | A hand-over with no silence does not count as resuming |

Refusing after 0.5 s instead of 1 quadrupled the refusals, and cost a third of the goodput.

## The first figures against the goals

One run each of [`bin/stress`](../docs/internals/benchmarking.md#nodes-under-stress), on nine one-core nodes of a virtual machine whose caches and disk other work shared. The ceiling was 30,600 to 35,500 messages a second, and every message was checked.

| Case | Result | Goal |
|---|---|---|
| 1.2 times the ceiling for 40 s, with timeouts of 15 s | 86% of the ceiling | 85% |
| 2 times for a minute, with timeouts of 2 s | 86% | 85% |
| 3 times, likewise | **80%** | 85% |
| From the backlog's end to a normal p99 | 1 to 2 s | 10 s |
| A flood, beside 60% of the ceiling | Together 89%. A quiet tenant's p99 went from 49 to **377 ms**. | 98 ms |

When many tenants shared an overload, a quiet one's median was 150 to 350 ms.
