# One admission: slots, steered by the time in service

**Decision.** A router bounds the calls that it has in service at each leading node, and steers that bound by how long they take. The rest wait in one fair line with a deadline. It lost on real nodes, and [admission by turns](admission-by-turns.md) has replaced it.
The ration, its shield, the second queue at the shards, credit by rate, `Dispatch`, `RouteState` and `LostLinks` are gone.

The least share below was raised later, since [it refused large tenants](bugs/large-tenant-was-held-back.md).

## The problem

Beside a flood a quiet tenant's p99 was [0.6 to 9 s](three-kinds-of-client.md#the-baseline). The [ration](admission.md) bounded what a turn starts, which limits nothing when turns get shorter. So admitted work queued first come, first served, in links and logs, behind the fair lines.
A prototype with 12 sends in service for each tenant gave 25 to 37 ms.

## Choices

| Question | Chosen | Why not the other |
|---|---|---|
| Slots at which grain? | For each router and leading node | For the whole router, a paused node's calls take every tenant's slots. For each shard, samples are few and the least limits add up to no limit. |
| One limit or two? | Two: for all tenants at 110 ms, and for each at 8 ms | Throughput grows with the calls in service up to hundreds of them. One short target costs every overload its batches, and one long target shields nobody. |
| What is a flood? | Nothing is classified. No tenant is slowed to less than 30% of the calls, so only a larger one meets its limit. | The shield asked for two thirds of the calls, which a flood beside a 55% load never has. With a ninth in place of a third, a closed loop of Zipf tenants on real nodes fell from 12,587 to 10,507 a second, and its p99 rose from 98 to 1,442 ms. |
| Is a slow call queued, or far away? | Limits are cut only while either end's load is over 85%, and the short target is at least 1.3 times the calm time | Load alone says little: real nodes showed 0.82 to 0.94 in calm, and 0.76 to 0.98 in trouble. |
| Who knows of the quiet tenant? | The leader says that its loop is shared | A router sees only its own callers. In the model a quiet tenant on another router had 232 ms for 12. |
| Long polls | They take a slot, which lapses after one and a half times the usual answer | With no slot, a flood of polls is unbounded. With a lasting one, parked polls take all. |
| What lingering is told | The time in service | A flood's wait in line would lengthen turns, and so the quiet tenant's calls. This was reasoned, and not measured alone. |

In calm a call costs one comparison as it comes, and two additions as it is answered. No tenant is looked up. Before, it passed two rations, and its route's state was worked out. The difference was not timed. The package is no shorter: 4,441 lines for 4,399.

## On real nodes

**The flood's target is missed.** All runs used `bin/stress --clients=fleet`, and every message passed its checks. The builds did not alternate.

| Three one-core nodes | `641eee0c`, [earlier](three-kinds-of-client.md#the-baseline) | Now |
|---|---|---|
| A quiet tenant's p99 beside a flood, ms | 590, 690, 920 | 360, 180, 295 |
| Its calm p99 in that run | | 164, 164, 131 |
| The flood's share of what is spare, % | 105, 58, 51 | 31, 33, 46 |
| The steady tenants' p99, ms | | 2,228, 1,769, 2,490 |

The three new runs were side by side, with 35 s of warm-up and 12 s measured, against a fixed ceiling of 12,439. The host withheld cores, and the calm p99 was ten times the usual. So they show little more than the direction.
The steady tenants' seconds were not traced. They served 110%, 113% and 94% of their rate, so two runs were still working off a backlog from the flood's start.

On one node of a noisy machine, one run each, the quiet p99 was 229 ms for `641eee0c`'s 4,456, and the flood had 57% of what was spare for 45%. Its generators were saturated too.

An early form of this design served 98% at twice the ceiling in one run, with 74% in its worst 5 s, and had ten new terms. That was before the new rules for leads. The final form has not been measured in an overload, a kill, a pause or a herd on real nodes.

**Next.** Calls that a node has not yet read wait in its sockets, where no line is fair and nothing times them. Real turns took 10 to 25 ms beside a flood, and the least share kept the time in service at 20 to 30 ms. Try a smaller share first: a fifth of each moment's slots left a closed loop at 12,400 a second.

## In the rig

[The rig](stalls-as-cases.md) on seed 1, with a time of 100 ms and a share of the peak, just before the last two changes below. A lasting flood now has about 86% and 87 ms. "Before" is that entry's range. Its cores are nine times slower than real ones, so its times are longer, and no setting met the flood's target there.

| Case | Goodput %, before | Now | Quiet p99 ms, before | Now |
|---|--:|--:|--:|--:|
| A closed loop | 99 to 102 | 99 | 192 to 214 | 209 |
| Twice the ceiling | 89 to 90 | 93 | 303 to 334 | 340 |
| Three times | 83 to 85 | 88 | 355 to 479 | 387 |
| Twice, with one node weak | 45 to 54 | 61 | 1,519 to 2,105 | 1,437 |
| A herd after a kill | 68 to 72 | 67 | 581 to 644 | 418 |
| One tenant floods, from its second second | 106 to 108 | 110 | 319 to 438 | 264 |
| The same, from its sixth | | 91 | | 104 |
| Four tenants flood | 102 to 106 | 108 | 376 to 437 | 292 |

At three times the ceiling, the 10,000 refusals themselves take a tenth of the cores. So 95% needs fewer or cheaper refusals, and no better admission.

What the settings gave alone, while the rest was as at that step:

| The time for all tenants, with no levelling | Closed loop | Twice | Three times |
|---|--:|--:|--:|
| 50 ms | 90 | 74 | 69 |
| 100 ms | 101 | 85 | 76 |
| 150 ms | 100 | 90 | 78 |
| 200 ms | 100 | 88 | 64 |

| A tenant's least share, beside a lasting flood | Goodput % | Quiet p99, ms |
|---|--:|--:|
| A third of the peak in service | 95 | 129 |
| **30% of it** | 91 | 104 |
| A quarter | 84 | |
| A third of each moment's | 82 | 70 |
| A ninth of each moment's | 70 | 45 |

So the rig trades goodput for latency along one curve, and the target of 91% at 20 ms lies far off it.

## What went wrong

| Seen | Cause | Now |
|---|---|---|
| A quiet p99 of 104 ms in the model, between spans of 11 | "Quiet" meant no call in service, and 200 calls a second of 10 ms always have one | The leader counts tenants |
| A flood with endless connections was never limited | Once credit ran out, its calls passed the slots into the line for credit, and left that with no check | A call that gets credit asks for a slot again |
| 878 ms beside 6,000 connections | Answers came in waves, and a sample between two looked calm | A sample ends at an answer |
| One router's tenants all waited a second | Its calls took 20 ms longer than the others', and a limit that is only multiplied shrinks to nothing | Each step adds the root of the slots |
| Of two routers with four flooders each, one got an eighth | The share was of the slots in use at each answer. In a wave that is half of them, so equal tenants met their limit, and it spiralled down. We first blamed the delay signal, and weakened the test. | The share is of the peak, and the test is as it was |
| Synchronised bursts of light tenants left a quarter of the node idle | The share was of each moment's slots, so a burst let the floods burst too | It is smoothed |
| A flood over 200 connections had a target of 12 ms for 8 | Its first calls came before the load showed, and passed for calm | The calm time is the least of 2 s |
| A full shard throttled its node's others | Its backlog counted as "busy" | Only load does |
| 67,278 needless repeats behind links of 1.8 s | Overtaken calls were taken for lost, again and again | A late answer holds repeats back, as a backlog does: 3,082 |
| On a real node the flood had half of the messages with 30% of the peak's slots | Loops work in waves, and a flood refills its slots at once. It also needs fewer polls. | The share is of the calls that begin, polls apart |
| A node at 60% of its core was deposed | Twice the root of the slots is too high a floor for it. Once the root left some router's tenants waiting 1.4 s. | 1.4 times, chosen on seeds 1 and 2. The margin is thin. |
| A flood of polls oscillated | Their slots lapsed just before their answers | They last half as long again |
| Goodput at twice the ceiling fell from 91 to 80%, with no change of ours | Cold reads had been split into more tasks. The simulator charges an access for each task, and the rig had two readers and 64 KB of cache. | The rig has 16 readers, as a node of 2 GB has. No bound was eased. |

**Tests that ask less.** The model's calm call takes 6 ms where it took 3, as on real nodes, since no call under 8 ms is now shielded. Eight equal flooders are an overload: the quiet tenant's bound is 300 ms, where the shield met twice the calm time.
`DispatchTest` went with its class.

## Memory for a silent shard

Calls for a shard that had been cut off [could fill a node's memory](bugs/dead-shard-filled-memory.md) for 500 ms. Each earlier option refused calls while memory was free. Now the wait is cut short only once some call has lacked memory.
A fixed 50 ms then took a slow shard for a silent one: in the rig, goodput at three times the ceiling fell from 86% to 79%, and a herd had 1,379 refusals for 955. Eight times the node's usual answer, and 50 ms at least, gave 86% and 976.
