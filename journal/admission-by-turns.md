# Admission by turns: permits at each loop

**Decision.** Each loop begins no more calls than keep its own turns short, once as a router and once as a leader. The rest wait in a fair line. [The reference](../docs/internals/credit.md#permits) has the rules.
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
