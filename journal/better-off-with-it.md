# Whether the cluster is better off with a returning node

**Decision.** Nodes tell their partners how long calls wait for a turn, and `Homecoming` alone compares those figures. While half of its partners are swamped, a returning node serves at once, cold as it is. While they have room it may warm up for 80 s, and gives back a lead that swamps it.
A send that would be refused for want of a turn is refused before its signature is checked. **The target of 5 s for a return under dialling clients is missed:** see [what stands in the way](#what-stands-in-the-way).

## The problem

Three one-core nodes carried 65% of their closed loop's rate for clients that dial. One was killed, and started 4 s later. It then held back for 75 to 80 s while the others collapsed, since five rules each waited for a calm of their own.

| Rule | It waited for | While partners are swamped, now |
|---|---|---|
| The client port | All replicas, or 10 s | Opens once the replicas are loaded, and the catalog's copy is current |
| The warm-up | A quiet compiler | Ends, or does not begin |
| The steps | No replica behind, loops under 70%, a quiet compiler | A shard comes once it is level |
| The leader's idea of a fit successor | Loops no later than its own | Only the disk and the links count |
| The donors' budget | Loops on time. Its least, 2 reads a millisecond, is less than the log grew by. | 20 reads, for a catch-up's first 30 s |

The fourth was found by reading. It may be why an earlier trial, which opened the second and third, left the node half idle.
Votes, readiness and what makes a replica level are unchanged. The rules remain for a cluster with room, where each has its test.

## The sign of need

| Sign | Verdict |
|---|---|
| Busy loops | A sound node showed 0.87 to 0.95 of its core, with a p99 of 39 ms. |
| Late loops | Reasoned only. Admission keeps turns short, and a host that withholds cores makes a node late that has room. |
| The mean wait of the calls that left the line, at least 100 ms for five ticks | Built first. The node was needed only after 47 s. Tenants take turns, so most calls pass the line: the mean was 20 to 90 ms in a collapse. |
| The time to clear the line, by the same rule | After 18 s. Most of the backlog stands in clients' pools and before handshakes, so the line was often under 100 ms. |
| **That time, at least 25 ms at five of nine ticks, for a second** | After 10 and 12 s, which is 2 s after the node had loaded. In calm it is 0. |

On 27 machines at 150,000 a second, at most five nodes had any line at once, in samples 10 s apart. So half of a node's partners is far from a calm cluster with a few starved machines.
The figure travels in the probes' echo from version 10, and only if it is not 0. Before that no node counts as needed.

## A kill and a return

Seven cores of a shared machine, with the same generator. Each row is one run, and every message passed its checks. The survivors were stopped for 0.5 s as the node warmed up or opened its port. Times count from its start.

| Build | Offered | Port opens, s | Most behind | Calls over 1 s, s | Slowest, s | 503s |
|---|--:|--:|--:|--:|--:|--:|
| 0.4.0 | 8,177 | 59 | 157,000 | Over 91, and still 134,000 behind | 82 | 109,000 |
| The mean wait, and no shedding | 7,561 | 47 | 96,000 | Over 69 | 70 | 620 |
| The line at 100 ms, and no shedding | 6,851 | 18 | 39,000 | 49 | 51 | 0 |
| **As chosen** | 8,249 | 10 | 40,000 | **42** | 42 | 19,000 |
| The same, with [handshakes in order](hiccups-and-handshakes.md) | 7,173 | 12 | 38,000 | 53 | 50 | 58,000 |

The five rules were not timed apart. `ReturnTest` has the steps and the successor, and `CatchUpBudgetTest` the budget.

### What stands in the way

In the last two rows the returning node's core was 87 to 100% busy from its start to the end, so no rule holds it back any more.

| Seconds | Served, of 8,249 | Why |
|---|--:|---|
| 0 to 10 | 5,100 to 7,100 | The JVM starts and loads. The survivors have collapsed by themselves, under 2,000 to 6,000 dials a second, and are 21,000 behind. |
| 10 to 26 | 4,000 to 8,900 | It catches up, compiles and shakes hands on one core. The backlog doubles. |
| 26 to 45 | 9,200 to 11,900 | Three full cores work off 38,000. |

Even a node that was warm at 10 s would need 5 s for that backlog, at the closed loop's rate. **Two nodes must first hold the load under dialling.** In two runs they did, with a p99 under 60 ms, until a hiccup in the fourth second cost them a quarter of their rate for good.

## A lead that is too heavy for a cold node

A rolling restart on 27 machines had sends of 4.7 s and 1,162 503s, and left no trace of why. In a later run there, the 503s of a calm cluster were all for want of a turn. Two of the 27 nodes ran out of their 27 s of warm-up even with no load, so one limit of 80 s has replaced the one by cores. It can be that long now that need ends it.

```sh
bin/stress --clients multiplexed --nodes 3 --cores 1 --polls 0 --queues 3 --rate 10000 --ceiling 16000 \
  --warm 30 --calm 3 --set warmUpSeconds=12 restart --count 1 --after 35
```

That restarts a cold node whose last lead has 55% of the calls, while the others have room. Its light leads had no traffic, so it looked well and compiled nothing. The heavy one cut the cluster's rate to a quarter: **7.6 s and 2,524 503s.** It was not ejected, since its partners were busy.
With 30 queues, 7,000 a second and 22 s of warm-up, 0.4.0's slowest call took 120 ms. So it takes a hot shard.

A lead is now on trial for 3 s, in the first minute of a return. It is given back if calls wait here at two ticks in a row while most partners have no line. The node asks again once it is well, and the leader's own pause doubles.

**The builds could not be timed in turn,** since the host then withheld 15 to 36% of the machine. Two runs collapsed before their restarts. These two did not, and passed their checks:

| Build | Offered | As the lead came |
|---|--:|---|
| A node that has once been needed gives nothing back | 7,000 | A starved partner made it needed. It served the hot shard at half that partner's rate, and calls took 5.5 s. So that exception is gone. |
| As chosen | 5,500 | It gave a lead with a quarter of the calls back three times, with slowest calls of 1.07, 0.98 and 0.65 s. The fourth time took 0.32 s. There was no 503. Calm seconds had up to 0.8 s, and the stop 1.8. |

So a wholly cold node's first tries still cost about a second. The kill was not run again with this rule.

An overloaded leader is slow to hand over: in the rig, at a quarter of its core, that took 0.6 to 1.5 s. Telling the successor to campaign early, as an ejected leader does, gained 0.3 s in the one seed of two where it gained anything, and was left out.

## Refusing early, or not at all

| Option | Result |
|---|---|
| No refusal before a call's 10 s are over | Real nodes gave almost no 503s, and collapsed just as far: rows two and three above. In the rig the slowest call at twice and three times the ceiling took 2.5 and 3.2 s, against bounds of 1.8 and 2.2. A weak node lost a lead, and a tenant's deletes shut out its sends. |
| **Refuse at the door, and keep the deadline behind it** | For 5 s after a loop has shed a call, a tenant whose oldest send has waited 0.8 s has its next ones refused by their heads. So no 503 appears where there was none. **Its gain was not timed.** |

Such a refusal is held as any stranger's is, and is charged to nobody, so a forger gains nothing by naming a key. Calls in the Query protocol name their action in the body, and still go to the line.
