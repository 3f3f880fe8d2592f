# Kills and returns under load

**Decision.** On [up to four cores](slack-for-pauses.md#each-change) the JIT's trap limits are 0, so it bets against no branch. A node with one or two cores may warm up for 80 or 40 s.

## The problem

`bin/stress` ran nine nodes of one core each, at 16,800 messages a second beside 30,000 idle polls. A pause stalled calls through the other nodes for 264 ms. A kill, which is noticed sooner, stalled them for 2,294 ms, and its return for 1,696. So elections were not the cause.
All figures here are single runs, on a machine whose caches other work shared. All but that first run kept their data in memory.

| Cause | How we knew |
|---|---|
| Survivors throw compiled code away | The JVM logged up to 45 deoptimisations and collections a node in those 3 s, in the router, the links and the apply path. On one core, the compiler then competes with the loop. |
| Clients dial, and the handshakes cause more dials | In a later kill the failover was over after 0.5 s, with 280 ms at worst. Then 3,300 polls dialled anew, calls slowed, and the generator opened 12,000 connections in a second. Its four cores were full. |
| A returning node is cold | Its 27 s ran out after 2,400 to 10,600 rehearsed messages. It then used all its core for up to 20 s, and gave leads back for being slow. |

## Trap limits

Two clusters of three one-core nodes ran side by side, at 4,500 a second and with no idle polls.

| Limits | Ceiling | Slowest call after a kill | Back under 60 ms |
|---|--:|--:|---|
| 1, [as before](where-a-stall-goes.md#the-compiler) | 13,538 | 221 ms | In the fourth second |
| **0** | 13,626 | 100 ms | In the second |

An earlier measurement had put 0 at about 3% more CPU than 1. This one cannot see that much.
A second kill, soon after the first victim's return, collapsed both clusters for 5 s. The generator had few connections to that node, and dialled 5,500 in a second. Handshakes had no bounded share yet.

## The warm-up's time

Left alone, a node with one core was compiled 47 to 69 s after its start, and about 40,000 messages. The slowest calls as it then took clients were 83 and 89 ms.
The limit of 27 s had been chosen on four cores. It is now 80 s divided by the cores, if that is more. The node votes meanwhile, and still ends its warm-up if it is needed.

Not built: a lower priority for the compiler. It would spare a warm node's loop, but keep a cold and saturated one slow for longer.

## Nine nodes again

These builds also had a bounded share for handshakes. Each figure is one run's slowest call through healthy nodes, in ms. Calm seconds had 40 to 524.

| Case | Target | Before | After | Its return |
|---|--:|--:|---|---|
| Kill | 250 | 2,294 | **3,965, 2,146** | 10,420 (the kill's backlog), 118 |
| Kill, with no idle polls | 250 | | **295, 606** | 7,078, 367 |
| Pause | 600 | 264 | 279 | 432 |
| Power cut | 600 | | 283 | 1,679 |
| Restart: of two nodes before, and one after | 100 | 6,160, and 150 failed attempts | **354,** and none | |
| A zone's cut, for 10 s | 1,000 | 1,679 | **6,128** | 4,145 |

So what is left of a kill is mostly its clients' dialling. In the worst run, calls to all nodes fell to a tenth as the idle generators met their 3,300 failures, while the nodes' CPU use mostly fell. The main generator, on the same four cores, then dialled 11,000 times.
We could not tell how much of that clients with machines of their own would see. The return of 7,078 ms was such a storm too, 26 s after the start, and we do not know what set it off. The zone's and the power cut's figures were not traced.

## The retry storm

`bin/faults retry-storm` on 12 cores acknowledged its first resend after 4.8 s and its last after 11.8, against a target of 4. The stream had one election. `perf` showed where the cores went meanwhile:

| Who | Cores, about |
|---|--:|
| The compilers of the ten client JVMs and the harness | 3.4 |
| The clients' calls | 2.8 |
| The harness's proxies between the nodes | 0.7 |
| The nodes' compilers | 1.6 |
| The loops of all eight nodes | 2.4 |

The cluster is new, so all its code is cold. The clients and the harness alone used about 80 core-seconds, and 4 s have 48. So no change to the nodes can meet the target while they share those cores.

Clients that use only the quick compiler took 41 core-seconds, and the last resend came after 10.7 and 10.6 s. The nodes' compilers took the cores that this freed: 56 core-seconds, beside 25 for their loops.
So it also needs warm nodes, which we did not try.

## A kill, with handshakes in spare time

With [the second form](handshakes.md#the-second-form), the slowest call took 1,335 ms, after 4,522 with the first. The main generator dialled 1,100 times, and not 21,000. The rate had already halved for 0.2 s before it dialled at all.
A second run had 3,670 ms and 8,400 dials, on a host so busy that a calm second had 1,450. `perf` on that one showed where the first 0.6 s went:

| Who | Share of their cores | In calm |
|---|--:|--:|
| The generators' compilers | 29% | 1% |
| Their diallers | 18% | 2% |
| Their calls | 47% | 58% |
| The surviving nodes' compilers | 12% | 6% |
| One node's handshakes | 3% | 0 |
| Its ending of the dead node's polls and calls | 5% | 0 |

So what starts the stall is now cold code, more of it in the generators than in the nodes. The longest calls are then presumably those that wait for their own dials.
