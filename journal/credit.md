# Credit in place of limits and resends

**Today** [admission](admission.md) has replaced the pacing of this entry.

**Decision.** A shard's leader states a window of bytes on every answer. Calls without credit wait at their router, in turns by tenant, and calls that find no room wait at the leader.
Heavy tenants are paced by the load that leaders report. [The manual](../docs/operations/monitoring.md#overload) has the rules. It replaces the limiter, the shield and the search for bystanders of [fair-sharing.md](fair-sharing.md),
the lines for links, and resends to a busy shard.

All figures are from three nodes and the generator on one 8-core EPYC virtual machine, whose speed drifts by a fifth within minutes. "Before" is the parent of `b8996b62`.

## The problem

- A busy shard answered `OVERLOADED`, and the router sent the whole call again, about ten times in 2 s.
- The limiter guessed from delays whether a queue or a slow disk was to blame. The shield knew one flooder, and stood down for 30 s after any fault. Beside four flooders a quiet tenant's p99 went from 9.5 to 114 ms.
- With 300 tenants at three times capacity, goodput was 72%, 1,270 calls failed, and a quiet tenant's p99 was 1.2 s.

No seed could show any of it. Admission lay in the gateway, above the simulator's entry, and its own model had one loop and no router. The simulator's clients never have more than 60 calls open, and its work takes no time.
Now a range of seeds has a flooder, and nodes that report saturation. It checks that nothing is lost, stored after a refusal or left waiting. It still says nothing of speed.

## Choices

These were reasoned about, unless a figure is given.

| Question | Chosen | Why not the other |
|---|---|---|
| Tokens, or a limit? | A limit, stated whole each time | Tokens are lost with messages and leaders, and need a protocol to reconcile them. |
| What reopens a closed window? | One call may always go | An update can be lost, and then needs TCP's persist timer. |
| How is the room divided? | Among the routers that say they are busy | Among all, 189 routers would each get 16 KB of a hot shard. "As much as is free" needs no count, but a commit frees all at once, and every router would take it. |
| A call has credit, and there is no room | It waits at the leader | Exact reservations cost an idle route a round trip. And no grant can foresee a stalled disk. |
| How does a router know that a poll has parked? | It does not: polls take no credit | A notice is a message more for each poll of the main job. Pacing counts them. |
| Is a flood held by a window or a rate? | A rate | One call for each router and shard is already 96 on three nodes. A rate also ignores stuck calls and slow links. |
| The signal | The loops' load | A slow disk adds delay, but no load. So the limiter's four phases of probing are gone. |
| Where do calls wait? | Parsed, in the router | Only then is the shard known. The price is that calls which reach no shard take no turns. |

## How far to slow a flood

We hoped that some load would be both quick and high, so that a backlog taken for a flood would cost little, and the "usual rate" could go. One run each; p99 in ms, of which "alone" was taken before and after.

| Target load | Quiet alone | Beside one flooder; four | The flood keeps |
|--:|---|---|--:|
| 70% | 11.9, 9.7 | 29; 33 | 36 to 43% |
| 50% | 9.3, 7.6 | 12; 21 | 34 to 42% |
| 50% | 11.0, 9.6 | 20; 15 | 31 to 33% |
| **40%** | 11.9, 10.3 | 13; 17 | 15 to 21% |
| **40%** | 12.2 | 15; 13 | 18% |

Load is far from linear in calls: a fifth of the capacity takes 40%. So the usual rate and the five minutes stayed, in `BaselineRate` and `Pacer`.
Three more runs at 40% gave 13 to 64 ms. In the one that we traced, the worst second was the one in which the flood closed its connections, and the script now ends the flood later. The first three rows had that flaw too, so **50% may well do**.

An integral rule alone swung between 36 and 67% every five seconds, since a load lags by 0.4 s. A proportional term ended that.

## What went wrong

| Seen | Cause | Now |
|---|---|---|
| In the model, a quiet tenant beside endless connections would wait behind a whole window | A window that fits the memory is far longer than a queue should be | A saturated shard grants what it answers in a set time |
| With 20 ms for that time, goodput at three times capacity was 60 and 67%. With 200 ms it was 100 and 116%, and with 5 s 113 and 132%. | Presumably small batches | 200 ms, and 20 only for a flood that overruns its pace |
| A closed loop over five tenants kept 14% of its rate | Its first calls looked light and began the pacing. Once slowed, its smaller tenants *were* light. | A tenant that was heavy in the last 10 s is no bystander. Pacing ends if light tenants slow down in step. |
| Then ten tenants kept 52%, on a host that gave twenty 68% | Pacing that hardly bound still cut credit to 20 ms | Seven, ten and fourteen tenants keep 88 to 99% of the runs with one beside them |
| In the model, two flooders slowed each other | After a hiccup of 64 ms each was light again | A flooder stays heavy for a second |
| In the model, 200 sends were repeated after a backlog had cleared | Deletes had overtaken them, which looked like a loss | Each window judges its own losses, and none for a second after a backlog |
| In the model, a steady tenant at 95% was slowed | Load alone does not show a queue | Most heavy calls must also take over 10 ms |
| A paced visibility change was taken for a copy, and sent again | It kept the ID of its arrival, which later calls had passed | A call gets its ID as it first leaves |
| One run at three times capacity had 72%, and an earlier one 69% | In the first, the busiest node took itself for slow and passed its leads on, five times in 10 s. The second was not traced. | An overloaded node keeps its leads while its peers are busy too |

## Results

[The last section](#the-floods) has the floods. Before, one run of the same script had 69% goodput, and a quiet p99 of 8.3 ms alone, 10 beside one flooder, 96 beside four and 48 after a pause.

At full size, `overload` kept 107% (`2cd64127`) and 103% (`610220b8`), with no election and no failed call. `retry-storm` passed on both, with nine nodes and 100,000 clients on those eight cores.
The first send begun after the kill was acknowledged after 7 and 11 s, and the last after 16 and 34 s. We did not trace that, and have no run from before on this machine.

| Alternated runs | Before | `b8996b62` |
|---|---|---|
| Main job, window 2,048: messages a second | 29,884; 24,646; 21,697 | 25,273; 22,957; 27,449 |
| Its server CPU over the generator's | 2.36; 2.49; 2.52 | 2.43; 2.46; 2.27 |
| Its send p99, ms; failed attempts | 105; 201; 272; and 148 | 86; 96; 73; and none |
| One queue, window 2,048: messages a second | 24,308; 16,244 | 21,132; 22,601 |
| Its send p99, ms | 294; 224 | 111; 105 |
| Routing and tenancy in a profile, µs a message | 15.6; 16.7 | 10.6; 12.7 |
| 300 tenants at three times capacity, one run: goodput; a quiet tenant's p99 | 72%; 1,231 ms | 110%; 262 ms (`2cd64127`) |

The rates differ by less than the noise.

## The cost of a call

The first version cost 16 µs in routing, and nearly all samples lay just after a first touch of a slot. Taking a slot was nine dependent loads, through a list for each route.
Slots now belong to the loop, at both ends, and the spare one is a field away. A small call lies in an array that was allocated with its slot. Quotas take their three atomics and their clock read once in a thousandth of the quota.

What is left is one cold slot at each end when the answer comes, two probes of the shard's maps for a receive, and the clock: two reads at the router and four to six at the shard, for deadlines.
A shard sees about two calls a turn, so keeping its times for a turn would save half of those at most. That was not tried.

## Open

- Floods of calls that reach no shard. The old limiter held those too, once other calls had slowed.
- One of three floods by four tenants took the quiet p99 to 2.2 times. It was not traced.
- A quiet tenant in a broad overload shares a queue of up to 200 ms.
- Pacing was measured with one loop a node. With more, the load is their mean, or that of one overworked thread.

## The floods

The aims are 80% of capacity at three times the load, and a quiet tenant's p99 at most doubled beside a flood of ten times capacity.
The first held in each of these runs of `benchmarks/flood.sh`, and the second in all floods but one. The last run is of `da3a3726`, for 10 s a step, and the others of `610220b8`, with one core and one loop a node, on an 8-core EPYC virtual machine:

| Capacity, messages/s | Goodput at 3 times | Quiet p99 alone, ms | Beside one flooder | Beside four | Beside one, after a node's pause | The floods' messages/s |
|--:|--:|--:|--:|--:|--:|--:|
| 14,349 | 159% | 8.9 | 10.6 | 14.8 | 9.1 | 4,900 to 5,800 |
| 14,787 | 121% | 10.0 | 11.2 | **22.1** | 13.9 | 3,200 to 5,300 |
| 12,087 | 116% | 10.2 | 15.6 | 11.6 | 13.8 | 3,600 to 5,200 |

No attempt failed. The script leaves out a flood's first seconds, in which nothing shields a quiet tenant. Capacity is a closed loop of 512 messages, which an open loop can pass, and the host's speed drifts.
A third of a flood's 6,000 connections carry sends. Once all of those are waiting, its further sends queue in the generator, so the nodes do not see ten times their capacity arrive.
