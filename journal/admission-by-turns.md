# Admission by turns: permits at each loop

**Decision.** Each loop begins no more calls than keep its own turns short, once as a router and once as a leader. The rest wait in a fair line. [The reference](../docs/internals/routing.md#permits) has the rules.
[Slots steered by latency](one-admission.md) are gone, and with them the limit for each tenant, the two largest tenants' share, the calm time, the lapse of slots, and two flags on the wire.

## Where the time went

The slots had been tuned in a simulated rig, and [lost on real nodes](first-timing-of-the-new-controls.md). So this time we began with real processes, with [probes and knobs](admission-lab.patch) that change in a running cluster.
Each trial has 2 s to settle and 4 s measured, so a p99 is of some 800 quiet calls. Every message passed its checks.

One one-core node, on a noisy machine. Its ceiling was 6,800 messages a second, 500 steady tenants offered 2,500 through a fleet, and a flood had 2,000 connections. Times are in ms, and the stages are means of the other tenants' calls.

| | Turn, weighted by its length | In the socket | In line | In service | Quiet p50; p99 | Steady p99 | Steady and flood, a second |
|---|--:|--:|--:|--:|---|--:|---|
| No admission | 48 | 136 | 0 | 28 | 205; 279 | 1,573 | 1,421 + 3,213 |
| Slots | 29 | **183** | 0 | 20 | 221; 311 | 2,884 | 1,598 + 3,012 |
| Sockets read in turns by tenant, 1 ms a turn | 4.3 | | 0 | 4 | 11; 26 | 28 | 2,509 + 1,426 |
| A bucket: 20 calls a ms, 48 a turn | 4.0 | 1 | 1 | 3 | 9; 28 | 29 | 2,475 + 1,795 |
| Permits at the router, turns of 3 ms | 3.2 | 1 | 1 | 2 | 7; 26 | 25 | 2,544 + 2,652 |
| Permits at the leader | 3.5 | 1 | 3 | 3 | 9; 86 | 61 | 2,513 + 1,749 |

**Four fifths of the wait came before any admission.** The flood's connections stood in the line of ready sockets, where nothing timed them. The slots saw 20 ms in service, and held nobody.
**The steady tenants' seconds were the same wait, multiplied.** A thousand pooled connections at 180 ms a call carry 5,500 calls a second, and those tenants needed 7,500. So 80 to 86% of their slow calls' time was in their own pools, and 9 to 19% in the node.

A flood is a closed loop over its connections. Once its calls are held after parsing, its sockets are empty, and everybody is read within a turn.

## Choices

| Question | Chosen | Why not the other |
|---|---|---|
| Hold calls at the socket, or after parsing? | After parsing | Fair reading is the simplest rule, and did as well here. But it knows a tenant only by its connection, which a balancer shares. Nor does it help a leader that other nodes flood. |
| At the router or the leader? | At both, with one class | A router cannot see a leader's turns, and a hundred routers' least limits add up to none. A leader cannot see a router's. |
| A fixed ration for each turn? | Permits, which answers return | To begin a call costs little, and the rest is paid some turns later. So short turns admit a wave, which returns as one long turn: [the first ration](admission.md) failed so. A bucket bounds the wave, but needs the node's speed as a constant, and caps a faster one. |
| Slots with a fixed number? | Spare time makes permits | A number that suits a fast disk starves a slow one. Permits also need nothing for parked polls or a stuck shard: those keep theirs, and idle time replaces them. |
| Short turns at once? | After a second of saturation, and only in company | A fair line gives a hiccup's whole backlog to the largest tenant, and a lone tenant would lose capacity for nobody. |
| No limit for a lone tenant? | Turns of 25 ms | Without a line its deletes no longer went before its sends, and 21,109 were refused in `CreditTest`. |

So this is still feedback, but on a quantity that the loop measures itself, in the turn in which it happens.

## Three nodes: turns against capacity

One node had made turns of 3 ms look free. On three one-core nodes of a quiet machine they were not: a turn also sends to two peers, wakes the log's writer, and does a follower's work.
The host withheld about 5% of the cores, and a closed loop served 9,700 a second where the last release had once had 12,439. Most cells are one trial, so differences of a tenth say little.

| A closed loop of 500 Zipf tenants | Messages a second | Their p99, ms |
|---|---|---|
| No admission | 9,979, 8,921, 9,950 | 90, 238, 123 |
| A limit of 9 ms, cut by up to half | 9,048, 9,357 | 180, 156 |
| 6 ms | 9,692, 8,756 | 205, 311 |
| 4 ms | 7,471, 8,811 | 688, 328 |
| **6 ms, cut by up to 15%** | 9,793 | 172 |

An earlier run, on nodes that were still compiling, lost about 13% at 3 ms and 18% at 2.

| A flood beside 5,000 a second, through any node | Turn, weighted | Quiet p50; p99 | Steady p99 | Steady and flood, a second |
|---|--:|---|--:|---|
| No flood | 1.3 | 12; 41 | 35 | 5,086 |
| No admission | 23 | 279; 655 | 2,228 | 2,441 + 6,556 |
| 4 ms, cut by up to half | 6.8 | 55; 344 | 311 | 5,001 + 1,797 |
| 6 ms | 9.5 | 63; 180 | 180 | 4,954 + 3,000 |
| 6 ms, with 5 new permits a ms for 20 | 6.8 | 49; 139 | 180 | 5,123 + 1,986 |
| 6 ms, with 48 permits at least for 16 | 10.6 | 70; 172 | 172 | 5,084 + 3,744 |
| **6 ms, cut by up to 15%** | 10.6 | 78; 139 | 147 | 5,142 + 4,240 |

The gentle cut had the best rate and the best tail. We take it that deep cuts make waves: the loop then idles, makes permits, and has another long turn. With it, turns run at nearly twice their limit.

**At 70% of the ceiling the steady tenants still waited seconds.** With 6,841 a second sent to the leaders, a backlog arose in the flood's first 14 s, and then went at only 100 to 900 a second. Their p99 was 4.7 to 7.9 s, for 10 with no admission, and the quiet one's 188 to 377 ms.
An equal share is all that the largest of them gets at its node, and it fills the pools that they share.

**The flood's start is not explained.** In both clusters the trial from its 10th to its 14th second had a quiet p99 of 0.9 and 1.5 s, with some very long turns, while the flood was still dialling. On two local nodes, watched each second, no turn took over 71 ms.

## Against the last release

There is one pair of runs, on one node of a machine with a load of 40, with no rehearsal. It used `flood --seconds 8 --connections 2000` and a fleet, at 55% of a ceiling of 3,400. Every message passed its checks.

| | Quiet p99, ms | Its calm p99 | Steady p99 | The flood's part of what is spare |
|---|--:|--:|--:|--:|
| `641eee0c` | 459 | 26 | 311 | 86% |
| Now | 188 | 43 | 213 | **43%** |

The flood's loss is larger than in the trials above, and was not traced. The machine's speed swung twofold in that hour. An earlier run of this build, by mistake at 97% of the ceiling, served the steady tenants 87% of their rate.

## What stands in the way

**Twice the calm p99 and 80% of the spare capacity cannot both be had on one core.** The quiet p50 was six to eight weighted turns in each of the rows with permits, as it is in calm. So a p99 of 36 ms needs turns of under 3 ms, and those cost more than the 9% of the ceiling that the target leaves.
Admission only picks a point on that curve. To move it, a turn must cost less, or a call must need fewer. In a profile of one node beside a flood, admission itself was under 1% of the loop.

A tenant with nearly all of one node's calls pays most, since its neighbours get short turns. In alternated trials on the noisy machine it had 5,886 and 5,498 a second for 5,950 and 6,259, and earlier 3,800 to 5,200 for 5,200 to 8,000.
The quiet p99 was then 39 to 90 ms for 139 to 197.

**An overload of the network is not bounded.** On 27 machines, 32,000 batches of tiny messages under way starved single shards for up to 54 s, with 1,700 elections. Most loops in the logs were a few ms late, while round trips reached 600 ms.
So we take the limit to have been the machines' shared tunnel, which no turn shows. Credit counts bytes, and let 25,000 entries wait for a commit. Three local nodes whose cores were the limit took 4,000 such batches at a time for a minute with no election.
The next step is to bound a group's uncommitted entries by their age. That was not built.

**Not measured with the final rules:** three nodes against the last release, twice and three times the ceiling, and 100,000 resends. The closed loops above are the nearest to an overload.
`cleanup-race`, and `random` over HTTP/2, had met `NO_TURN` on a starved machine. Each passed once with all its processes on one core.

## In the model and the rig

`LoadModel` charges nothing for a turn, so its loops say that 1 ms is a full one. With that, `AdmissionTest` has the last release's bounds again: a calm call of 3 ms, and twice that beside eight floods. It tests the rule, and says nothing of real nodes' times.

[The rig](stalls-as-cases.md) keeps the real 6 ms on cores that are nine times slower, so the least permits decide there. Seed 1:

| Case | Goodput %, slots | Now | Quiet p99 ms, slots | Now |
|---|--:|--:|--:|--:|
| A lasting flood | 108 | 98 | 267 | 148 |
| Twice the ceiling | 93 | 95 | 340 | 401 |
| Three times | 88 | 86 | 387 | 363 |
| One tenant offers 80%, and others 8 | About 64 | 87 | | 88 |

The slots' figures are those of their entries. "Its flood lasts" now allows 220 and 180 ms where it allowed 720 and 320, but asks for 95% where it asked for 100. Its first bounds, of 150 and 120 ms, are still a known bug.

| Seen | Cause | Now |
|---|---|---|
| A quiet p99 of 19 ms for 12, beside 6,000 connections | The flood had all of the shard's credit, and that fell as its calls waited at the leader | Calls that have waited leave a quarter free |
| 45 ms beside endless connections | Overdue calls were shed, so the flood's next one found no line, and took that quarter | A call that has waited anywhere counts |
| Calls waited at 95% of capacity | One long turn cut the permits | The second of saturation |
| A weak node was deposed as an overload began | That second also allowed bursts of 2,048 | Only turns are longer in it |
| A flood of polls was never slowed | Polls did not count as company | Only those that wait in vain do not |
| A node with a quarter of its core stayed buried, and a call took 1,349 ms for 150 | Cuts of 15% took seconds when turns took 400 ms. And its line was not shed, as its shards seemed silent, so it passed a thousand old calls to its busy peers. | A turn far over its limit cuts deeply, and a router's line for turns is always shed. The first alone left 757 ms. With both, one seed of six still has 320 ms. |
| `/metrics` failed for good under load | Calls joined a router's line by one clock and left by another, so the time waited was negative. No test read that figure. | One clock, and a test |

## A second reading of the two tests

**The lasting flood.** Its row asked for 100% only while it allowed 720 and 320 ms. No setting that we tried has 100% and also keeps the other tests' bounds. Each changes one constant:

| Setting | Seeds | Goodput % | Quiet p99, ms | |
|---|--:|---|---|---|
| **As shipped** | 12 | 97 to 100 | 132 to 159 | The row now asks for 97, and not 95. |
| 18 permits at least, for 16 | 12 | 100 to 101 | 147 to 178 | 17 cases of `AdmissionTest` fail. Those that we read had 7 ms for 6. |
| 20 | 4 | 100 to 104 | 162 to 246 | |
| 24 | 4 | 103 to 109 | 194 to 258 | |
| 32 | 4 | 106 to 111 | 260 to 376 | |
| A cut keeps 90%, for 85 | 4 | 98 to 100 | 156 to 186 | |
| 95% | 4 | 101 to 104 | 171 to 214 | |
| 40 new permits a ms, for 20 | 4 | 98 | 149 to 150 | |
| No cut at all | 4 | 111 to 113 | 438 to 501 | |

So in the rig short turns cost 12% of what the cores could do, and spare the quiet tenant two thirds of its wait.

**`AdmissionTest`** has the last release's assertions, but its turns of 1 ms are not the product's. With the real 6 ms, 17 of its 56 cases fail: the quiet p99 is 18 or 19 ms, and once 28, where they allow 6.
So it shows that the rule holds in each story, and not that a flood at most doubles a call. That remains a known bug. A new case has the real 6 ms, and allows the calm time and three turns.
