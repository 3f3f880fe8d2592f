# Sharing a saturated cluster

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
- **Lines by claimed key, charges by checked signature.** A forged call is dropped when its turn comes and the turn is kept.

## Steering the limit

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
| Probes repeat with back-off (kept) | 82% | 1.8, 5.0 | 9, 25 | 47% |

**A tighter target made the quiet tenant slower.** A trace of each node's limit showed why. When all aim at one delay, any
split between them is stable, so one drifted to the least limit, took the others' queue for its floor, raised its target,
and starved the next. The floors leapfrogged from 1 ms to 16 ms in 15 seconds. FAST TCP's rule, `limit x floor / delay + a
few`, gives each loop a pull toward an equal share. The limits then held steady, and alike on every node traced.

**The two aims conflict**, since batches need a queue and bystanders need none. So "a few" is 96, and 8 when one tenant
dominates and others are present. In the load model that meets the aim for the quiet tenant. On real nodes it has not been
shown to: the median rises about threefold, as the calls cross three loops that the flood keeps busy.

## What the tests found

- **A step in link delay got calls refused far below saturation.** The full-size `stale-reads` scenario, 300 ms of delay at
  22,000 messages/s, had 14,458 calls refused. The model's slow-disk test had passed, at a gentler rate and delay. Now nothing
  is refused until the limit has shortened the delay, and a limit that fails to is lifted at once instead of creeping up.
- That fix let one hiccup lift the limit for the rest of a flood (the 110 ms row), hence the repeated probes.
- Calls held for a dead shard filled the limit, and other shards got a fifth of their capacity. A call now stops counting
  once a limit's worth of later calls has overtaken it.
- With no room left, deletes pushed out all of a tenant's sends, and forged calls could take a victim's places. Room now
  comes from the longest line, and a few of each kind always stay.

## Open

On a quiet machine with each node pinned to one core, goodput at three times capacity was 68% (`docs/tenants.md`). The cause
was not traced. One guess: there 96 queued calls come close to the 25 ms that starts a probe, which cuts the limit to 8.
With 24,000 connections the flood's own goodput fell to 14%, and over 100,000 of its attempts were never sent; whether
the node or the generator was slow to make connections is not known.
