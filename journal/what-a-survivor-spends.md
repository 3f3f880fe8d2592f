# What a survivor's core goes on

**Decision.** While two nodes do the work of three, nothing optional may compete with their loops. Checkpoints and a rehearsed node's compiler now yield, new code sets off no marking, and a dead peer is dialled rarely.
A late heir keeps its place, and leads come back lightest first. **The targets for a kill and a rolling restart are not shown to be met:** see [the timing](#the-timing).

## The limit

At 55% of the ceiling, two survivors need at most 82% of their cores. So each has about 180 ms to spare in a second.

| Step of a kill | Least | Seen |
|---|--:|--:|
| The victim's sockets close. We take it that the kernel frees its memory first. | | 70 to 80 ms after its last answer |
| A pre-vote, a vote and a first commit: three round trips of 2 ms, and two syncs | About 10 ms | About 100 ms until the votes were in, on a busy rig |
| Loading the queues' views | 0: followers keep them | |
| 2,500 polls dial again, at 300 µs each | 0.4 s of each survivor's core, or 2 s of all that it can spare | 4 s |

So a call to a lost shard needs about 0.1 s, and the target of 0.25 s leaves room for less than one second's worth of anything else.

## Where the time went

Build `fb0ca812` ran on three one-core nodes with the fleet, at 5,500 messages a second, with its data in memory. The generators shared two cores with the victim, on a machine whose load was 40.
We logged every call's end and phases, sampled every thread each 4 ms, and logged deoptimisations and collections. These are single runs, and show shares better than times.

| % of a survivor's core, for each of the two | The second before | First | Second | Third | Eighth |
|---|--:|--:|--:|--:|--:|
| The loop, but for handshakes | 68, 83 | 63, 72 | 72, 75 | 72, 59 | 84, 88 |
| Of all samples, those in code that was not yet optimised | 1, 1 | 6, 6 | 5, 4 | 8, 5 | 1, 3 |
| Handshakes | 0, 0 | 2, 4 | 6, 8 | 12, 28 | 0, 1 |
| Compilers | 1, 2 | 13, 13 | 8, 9 | 9, 7 | 9, 4 |
| A checkpoint, its flush and compaction | 0, 2 | 10, 0 | 8, 0 | 0, 0 | 0, 0 |

- **Deoptimisation is not the cause.** Each survivor logged about 20 in 8 s, and only one to three in the first second. The compilers work on code that is new to them: in a later run, about 200 methods in 3 s, against 20 to 60 before the kill.
- **Dialling the dead node took about 3% of the loop,** for as long as it was away. Each link dialled every 50 ms and made a TLS engine for it, and each refusal had every shard look through its calls.
- **A checkpoint took half of the core for 0.2 s.** Either survivor's stall holds up every commit, since both are needed.
- **New code set off a marking of the whole heap,** within 31 s of the fault on five nodes of six. It paused for 21 to 55 ms and then for 55 to 93, and took 0.3 s of the core. At 2,000 a second, calls took 200 to 240 ms during each of two.
- **An heir missed its turn.** One survivor won all nine vacant groups, and passed two shards on 450 ms later.

**Why the last calls were last: they waited for the client's own pool.** Once calls take over about 100 ms, the fleet's 2,000 connections are all in use. A call then takes the first that comes free, whichever node it leads to.

| Seconds after the kill | Calls forwarded | Calls served a second, of 16,500 | Slowest, ms | Of which before it had a connection |
|---|--:|--:|--:|--:|
| −0.75 to 0 | 0 to 1% | 16,400 | 89 | 0 |
| 0 to 0.5 | 0 to 10% | 5,800 | 409 | 0 |
| 0.5 to 3 | 40 to 59% | 9,200 | 1,385 | 921 |
| 4 to 8 | 44 to 52% | 18,000 | 1,467 | 1,260 |

With half of all calls forwarded, two nodes serve barely more than is offered. So a backlog of 0.1 s tips them into a state that lasts as long as the third is away. A restart lasts over a minute on one core, so any one pause of that size decides it.

## Each change

| Change | By itself |
|---|---|
| A refused peer is dialled every 50 to 500 ms | From 2 s on, a tenth of the dials. So about 3% of the loop, which was not profiled again. |
| The housekeeper and flushes get a tenth of a contested core | Its gain was not timed. A tenth is less than a survivor can spare, and a checkpoint then takes up to 2 s. Nearly saturated with batches for 40 s, nodes served 30,700 a second with it and 32,600 without, at a p99 of 49 and 51 ms. That is one run each, whose seconds ranged from 21,000 to 41,000. |
| A rehearsed node's compiler yields at once | Not timed. In a rolling restart that node is the next survivor. |
| `-XX:SweeperThreshold=50` | None of six nodes had such a marking in two runs. Before, five of six had. |
| A late heir refuses an equal log's pre-vote, and stands | Simulated, with a survivor paused for 60 ms: the busier one leads half of the shards, and not two thirds. |
| A new leader reads its term without building a status for each queue | Not timed. It showed in the profile of an election. |
| A new state leader waits 200 ms for its stream's election | One simulated failover lost two needless hand-overs. |

**Not taken: a rehearsal with hand-overs and ten times the dials.** It took no longer. But in its one run the victim had been ejected before the kill, so its 150 compilations against 200 show nothing. [The patch](rehearsing-hand-overs.patch) is here.

## A rolling restart on 27 machines

Build `9604cdc9` carried 150,000 a second while three nodes were restarted every 10 s, with no wait for readiness. Sends took 4 to 17 s. These changes answer what its logs showed, and were tested only in the simulator.

| Seen | Change |
|---|---|
| 13 nodes ran out of time to rehearse, since loading took 15 of their 27 s. They then led with cold code. | The default time begins after the catch-up. |
| The shards of a returning node backed up. Their order went by each leader's own clock, so the heaviest could come first, or several at once. | The lightest comes first. Each next one waits its part of 4 s, counted only while the node is fit. |
| There were 121 new placements. A node that was down left the average, which made others look uneven. | It stays in until it is dead. New weights can still move leads. |

An earlier run showed that no deployed node had its first rehearsal, since a copied directory did not count as new.

## The timing

We ran `38442198` and `eb92d71a` side by side on the quiet machine, as four clusters of 8 cores, three times. The second has all the changes of [the table](#each-change) but its last.

```sh
taskset -c 0-7 bin/stress --clients fleet --nodes 3 --cores 1 --ceiling 12439 --warm 20 --calm 5 --launcher BUILD/bin/tideq kill --after 8
# beside it: restart --count 1 --after 8
```

**The host withheld 2,779, 231 and 1,013 s of processor time,** and no cluster of the first run finished. Two survivors could not carry the load in any run, so these figures say little of either build. Every run that finished passed its checks.

| Slowest call, s, in the second and third run | Before | After | Target |
|---|---|---|--:|
| A kill | 1.6, 3.9 | 1.3, 3.3 | 0.25 |
| Until it is back | 8.2, 32 | 8.4, 26 | 0.25 |
| A restart | 5.0, unfinished | 4.0, 20 | 0.15 |
| Its failed attempts | 119, unfinished | 96, 490 | 0 |

## What stands in the way

- **Forwarding.** Survivors must serve the load with half of it forwarded, or a backlog never clears. By the table above that took all of both cores at 5,500 a second. Cheaper forwarding, or a load of 45%, are the ways out.
- **A cold node keeps a lead that it cannot serve.** It is ejected only beside peers that are under 60% busy, and it counts as quick as its quickest loop.
- **A node that starts on five minutes of keys and log** stood still for 2 to 3 s at a time on those machines. That was not traced.
