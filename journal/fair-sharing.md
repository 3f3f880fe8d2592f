# Sharing a saturated cluster

**Today** [credit](credit.md) has replaced the limiter and the shield of this entry. Its lessons hold: wait rather than refuse, and pacing must never refuse.

Past capacity, an open loop filled the loops, links and logs with calls, goodput fell, and every tenant got the same delay.
The aims: over 80% of capacity at three times the load, a quiet tenant's p99 at most doubled beside a flood, no refusal
below saturation, and next to no cost otherwise.

## The shape (reasoned about, not compared)

- **Wait, then refuse, rather than refuse at once.** A refusal costs a read and a write, so ten times capacity in refusals
  would fill a loop by itself. An HTTP/1.1 connection carries one call at a time: holding the call bounds what a client can
  send. It also makes a false alarm cheap, since a call that merely waits is not an error.
- **A limit on calls under way, not on their rate.** It is clocked by completions, so it needs no estimate of capacity.
- **The signal is the delay of calls, not the lag of the loop.** A gateway's own loop may be idle while the shard that it
  feeds is saturated. The price is having to tell a queue from a slow disk, which caused most of the trouble below.
- **The signature is checked before the line.** At first calls waited unhashed, in the line of the key that they named. But a
  forger could then make a victim's line the longest, and have its sends evicted. SHA-256 is 3% of a saturated node's CPU, and
  sending answers 25%, so putting it off saved nothing worth that.

## Steering the limit: the first version

All runs are `benchmarks/flood.sh` with `DURATION=8` on a machine with a load average of 30 to 95, one run each. Capacity
was 13,000 to 15,100 messages/s. The medians mean something; the p99s are mostly noise.

| Rule | Goodput at 3x | Quiet p50, alone and flooded | Quiet p99, alone and flooded | Flood's goodput |
|---|---|---|---|---|
| Target delay, 2 x floor + 4 ms, nodes pinned to busy cores | 72% | 1.3, 46 ms | 27, 407 ms | 88% |
| The same, after the dead-shard fix | 82% | 1.2, 88 | 220, 484 | 89% |
| The same, unpinned | 78% | 1.2, 22 | 4, 84 | 69% |
| Target delay, 2 x floor + 12 ms | 95% | 1.2, 16 | 6, 38 | 126% |
| FAST TCP's rule, 96 queued, or 8 beside bystanders | 107% | 1.4, 3.7 | 17, 17 | 70% |
| The same, with a first guess at the floor | 104% | 1.5, 5.0 | 9, 84 | 59% |
| A failed probe lifts the limit for good | 106% | 1.3, 110 | 23, 301 | 100% |
| Probes repeat with back-off | 82% | 1.8, 5.0 | 9, 25 | 47% |

**A tighter target made the quiet tenant slower.** A trace of each node's limit showed why. When all aim at one delay, any
split between them is stable, so one drifted to the least limit, took the others' queue for its floor, raised its target,
and starved the next. The floors leapfrogged from 1 ms to 16 ms in 15 seconds. FAST TCP's rule, `limit x floor / delay + a
few`, gives each loop a pull toward an equal share. The limits then held steady, and alike on every node traced.

**The two aims conflict**, since batches need a queue and bystanders need none. So "a few" was 96, and 8 when one tenant
dominated and others were present. That met the aim in the load model and not on real nodes.

## Why goodput was 68%

The figures from here on are from three nodes pinned to cores of their own, on a host and a disk that builds were using too.

A trace of each round's delay and limit showed the cause, in the `overload` scenario. To tell a queue from a slow disk, a probe cut
the limit to 8 calls, and lifted it if the delay stayed. But the delay was the other loops' queue. So the probe failed, the loop let
3,000 waiting calls in at once, and that failed the next loop's probe. A loop that was probing served 10 to 170 calls a round in place of 2,200.

| Change | Goodput in `overload`, two runs each | The trace |
|---|---|---|
| None of these | 80% (just missed), 82% | Limits between 8 and none, by turns |
| No cut, and a failed probe doubles the limit each round | 95%, 87%, with 7 s to measure capacity | Unlimited loops took 30 ms for usual and starved the limited one. All ended at 50 to 150 ms. |
| A loop's own lag counts as proof of a queue | 97%, 104%, with 7 s likewise | All three limits steady at 290 to 390, delays of 15 to 20 ms, no refusal |

Lag was rejected above as *the* signal, and rightly. As a second one it is cheap and one-sided: a slow disk never makes a loop's
timers late.

## Why the quiet tenant's p99 tripled

With the flooder held to a dozen calls a loop, the median was 2.7 ms against 0.8 ms alone, and the p99 of most rounds 4.5 ms. The rest
was the collector: at half the saturated rate each node paused for 35 to 45 ms every 4 to 5 s, which is over 1% of the time for a call
that crosses two. No order of service helps with that. A tenuring threshold of 1 gave pauses of 11 to 47 ms, and was dropped. What helps
is a lower rate, so the flooder is paced.

Reasoned about and not built: refusing before the body is read, and not reading a flooder's sockets. A waiting call already blocks its
connection, and a flood of 6,000 connections caused at most 1,500 refusals in a run. They were not where the time went.

- **A rate, not a smaller limit.** A limit of a dozen lets almost nothing through when a link turns slow, and does not count long polls.
- **Its usual rate is safe.** A tenant at half the capacity looks like a flood after a failover, and at a fifth would never catch up.
  The first measure of "usual" took in the flood's own first seconds, and left it 48%. Now only calm rounds count.
- **It may rise to four calls under way.** Cold nodes once measured 2.2 calls a millisecond, where warm ones did 25. Two rules that
  rose "while calls are quick" let the flooder creep back to 44% or more, because a loop that has seen only load takes 3 ms for quick.
- **Bystanders are looked for on other nodes too.** A quiet tenant with one connection was otherwise shielded by one loop of many.
- **A flood need not reach the limiter's threshold.** Spread over a dozen loops or more, it can queue for under 25 ms. So a milder delay
  counts too, if it lasts 2 s, and pacing that does not shorten it is dropped.

| Version | Quiet p99, alone and flooded, in ms | Ratios |
|---|---|---|
| A quarter, rising while quick; default nodes of four loops on 20 cores | 5.3, 10.4 | 1.9 |
| The same, in `flood.sh` with one, one and two cores a node | 6.9, 17.6; 5.8, 23.1; 5.6, 9.2 | 2.6, 4.0, 1.6 |
| A fifth, rising to four calls | 3.5, 7.9; 4.9, 11.7; 3.3, 63 | 2.3, 2.4, 19 |

**The aim is still missed.** At a quarter, the worst delay of a node's calls was about 8 ms in most seconds and 20 to 50 ms in one of three. The
long ones fit the collector's pauses. The short ones were not traced; a node with one core runs its checkpoints and its compiler there too.
Both come with any load, and an idle cluster's p99 is only 3 to 5 ms, so the rest is work on the pauses or a still lower rate.

**Is pacing worth its price?** We asked again once the collector's pauses were short, since it leaves most of a cluster idle. Three clusters
ran `flood.sh` at once, one run each, beside builds.

| The flooder keeps | Quiet p50: alone, flooded | Quiet p99: alone, flooded | Flood's messages/s |
|---|---|---|---|
| A fifth | 0.8, 1.2 ms | 8.5, 11 ms | 3,512 |
| Half | 0.8, 3.3 ms | 7.2, 26 ms | 9,831 |
| All that its turns give it | 0.8, 14 ms | 6.7, 63 ms | 16,272 |

Only a fifth keeps a bystander within twice its p99, so we kept it.

**Then it broke a promise, and was removed.** On separate, busy machines, 3 to 9 s into another node's pause or cut, healthy nodes took a
steady tenant's backlog for a flood, with two nearly idle tenants as the bystanders. They paced it to 115 to 246 calls a second a loop and refused
233 and 861 calls in two of eight faults. The failover's own recovery probably passed for proof that pacing had helped. The load model had
tests for slow links and bursts, and none found it. Serving through a fault outranks a bystander's latency. `39c9bd2` has the pacing, and
`4a1dab4` the earlier, smaller limit, which gave 2.7 to 3.5 times at half the goodput and has not been tried with today's limiter.
Three tests of the load model had asked for twice the p99 alone; they now ask for 25 ms where it is 3, and three that tested pacing itself are gone.

Its price was that a flooder's goodput fell from a half to a fifth.

## What the tests found

- **A step in link delay got calls refused far below saturation.** The full-size `stale-reads` scenario, 300 ms of delay at
  22,000 messages/s, had 14,458 calls refused. The model's slow-disk test had passed, at a gentler rate and delay. Now nothing
  is refused until the limit has shortened the delay, and a limit that fails to is lifted at once instead of creeping up.
- That fix let one hiccup lift the limit for the rest of a flood (the 110 ms row), hence the repeated probes.
- Calls held for a dead shard filled the limit, and other shards got a fifth of their capacity. A call now stops counting
  once a limit's worth of later calls has overtaken it.
- With no room left, deletes pushed out all of a tenant's sends, and forged calls could take a victim's places. Room now
  comes from the longest line, and a few of each kind always stay.
- Long polls gave their place back at once, so a flood of them on a deep queue met no limit. They now count for as long as other calls take.
- When half the calls are 300 ms late, some rounds see only the quick half, and "proved" that the limit worked. A quick round now counts
  only once the slow calls are due.
- One queue fed with 2,048 messages of 4 KB overran its group's 4 MB of pending entries, and got 39 to 119 503s in each of three runs of 5 s.
  The router now waits that out, and three runs had none.
- The quiet tenant's p99 *alone* was 81 to 153 ms in five runs, several times that beside the flood. Syncs stall some ten seconds after a heavy
  load ends, perhaps as spare segments are unlinked on a disk mounted with `discard`. The script now waits 25 s before that baseline.
- `overload` met its goals and then failed, with a node "not ready" that was. The harness kept up to 12,000 idle connections for each node
  under a limit of 20,000 files. It now closes idle ones near that limit, and the failure has not come back.

## Slowing a flood without refusing it

Pacing had done two things at once: it set a rate, and it refused what waited 2 s for that rate. Only the first helps a bystander. A flooder's
connections each carry one call, so holding the calls is enough. The new `Shield` is a delay line *before* the gate. It has no way to refuse, the gate's
clock starts after it, and its pace rises until the line clears in 2 s. A wrong guess then costs latency, whatever the detector does.

Reasoned about and not built:

- **A cap on calls under way.** It is per loop, so a hundred loops aimed at one shard still saturate it, and it does not count long polls.
- **Squeezing only a tenant that is being refused.** The flood of `flood.sh` never is: its 6,000 connections wait 0.1 s. Its excess queues in the client.
- **Refusing a flood that arrives faster than the cluster serves.** That needs over 100,000 connections, and reading them would saturate the loops anyway.
  The `connections` quota now counts waiting calls, which brings such a flood within reach in the load model.

What the first version got wrong:

| Seen | Cause | Now |
|---|---|---|
| In the model, a steady tenant at 80% was slowed again each time that it was let go | The shield's own released calls made the next long line | A queue that shrinks is no evidence |
| The flooder kept half its rate | Its usual rate did not fade, because the idle time was dropped with the troubled second before it | Idle time always counts |
| A tenant a little over a cold cluster's capacity stayed at 1,200 messages/s, its backlog growing | Behind full connections, a backlog *is* a flood | Five minutes at most. We prefer a bystander at 60 ms to a tenant that never recovers. |
| With two loops a node, one loop of six acted; p99 27 and 93 ms | 1,000 connections a loop queue in the cluster, under the limiter's threshold | 128 slow calls under way count too |
| Then four of six acted, and a fifth 9 s late at four times the pace; 10 and 60 ms | Probably a verdict missed to noise, or to the search for bystanders. A late loop has the cluster to itself. | The search starts early, and each round gives a verdict. All acted within 0.5 s. |
| With seven loops a node the flooder kept over half; 8 and 138 ms | Probably the generator's ramp passed for its usual rate | Three calm seconds, not two |
| In the model, a new tenant on a disk of 60 ms stayed slowed | "The delay fell by a quarter" was true of any catch-up | Calls must become quick, under 15 ms |

Without the usual rate, four of `ShieldTest`'s six failovers never catch up. On real nodes, a tenant at half of capacity with a quiet one beside it went through a
pause of one node, a pause of two for 6 s, and a kill: it was never slowed, and no attempt failed. Two tenants that *were* slowed went through a pause of 9 s with no
failed attempt either. Both runs were before the last four rows. `bin/faults random --small` passed twice, but it has one tenant, so the shield stays down in it.

**A fifth or a tenth?** Each pair is the quiet p99 alone and flooded, in ms, on cores and a disk that builds were using. Slightly different builds, one run each.

| The flooder keeps | One loop a node | Two loops a node |
|---|---|---|
| A fifth | 11, 15; 9.7, 15; 13, 82; 10, 9.7 | 10, 35; 9.9, 14 |
| A tenth | 37, 9.3; 8.5, 10; 10, 11 | 13, 6.1 |

We took the tenth. The noise is as large as the effect, as the two runs that were quicker beside the flood show. `952556f` has the fifth.
Counting for the shield and the connections was 0.5% of the nodes' samples in a profile of the main job and its delayed form.

**On separate machines it still took a backlog for a flood.** In a recording of 14 minutes with restarts, the steady tenant was slowed 147 times. No promise
broke, but 210 calls were refused 3.6 to 5.6 s after a kill, and 5 s is the allowance. The usual rate had not protected it: a node that has just started knows none, and
on busy machines there are few calm seconds to learn one in. We stopped looking for a better detector. A node knows when it has started or lost a link, so for 30 s
after either it slows nobody. The price is that a flood during a recovery, or while a node stays dead and is being dialled, only takes turns.

The next recording had no false alarm after a kill, and one after a pause, which loses no link. So a pause of its own, and a shard's silence, count too.
The silence is 0.4 s, because an election can end it before the router's half second has marked a stall.

On `dac365c` the quiet p99 went from 8.4 to 8.6 ms in one run of `flood.sh`, and from 9.4 to 11.2 in another. The full-size `overload` scenario had passed three runs on earlier builds,
with 93% and 89% of capacity (`01bc403`) and 128% (`b09c069`).

## Open

A backlog that is worked off over thousands of connections cannot be told from a flood, since the demand beyond the connections is not
visible. Floods by several tenants at once, and by a client that reconnects for every call, were not measured.
