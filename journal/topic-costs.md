# The cost of topics

**Decision.** A topic's copies arrive in order, so they raise their inbox's floor and leave no rows. Filters are walked one by one, with no index.

The goals: at 5,000 publishes a second to three queues each, a publish-to-receive p99 within 50 ms, and a copy that costs less CPU than a direct send.
Until the last section, all runs had three nodes on nine cores and the generator on five, on a machine whose other cores, caches and disk were busy (a load of 30 to 105 on 32 cores).

## The floor

Three copies are four appends, each on three replicas, and one client's call. Three sends are three appends and three calls. So a copy is cheaper exactly if the topic's append,
with the calls between shards, costs less than two calls: their HTTP, signatures, digests, compression and encryption. Its latency has three commits where a send's has two, and on average half of one more, since a lane sends one batch at a time.

## What was found

- **The first runs measured the compiler.** With 6 s of warm-up and all cases on one cluster, a stored copy took 196 µs and a send 129, and p99 was over 2 s. In a profile, compiling was 37% of all CPU. Each case now has a minute's warm-up and its own cluster.
- **The inbox read the database twice for each copy,** on each replica: for the number's row and for the channel's floor. Both nearly always missed. That was 13.4% of all CPU, or 40 µs a copy.
  Now every append rewrites the floor's row with the highest number, so that row is found in memory and rules the other out. A copy with its receive and delete went from 295 to 274 µs, in one run each. Since copies now have no rows, this serves only moves.
- **1,000 filters take 6.6% of the CPU,** or 37 µs a publish. An index by exact value was planned, and is not worth its code at that.

## A row for each copy, or only a floor

The design with rows is commit 0a0e28e1. Each figure is one run, on 100 topics. The direct sends ran beside each design and do not depend on it, so their two columns show the noise.

| | Rows | Floor |
|---|---|---|
| CPU for a copy of 1 KB, stored | 152 µs | 130 µs |
| The same for a direct send | 136 µs | 132 µs |
| CPU for a copy of 4 KB, with its receive and delete | 274 µs | 262 µs |
| The same for a direct send | 280 µs | 251 µs |
| Publish to receive, p50 and p99 | 9.7 and 68 ms | 9.7 and 26 ms |
| Send to receive, p50 and p99 | 5.1 and 18 ms | 8.2 and 21 ms |

The goal for latency was met. The goal for CPU was not: a copy and a send were level within the noise. By the floor above, the fourth append and the calls between shards cost about what the two saved calls did.

One run with 1,000 filtered subscriptions, on a crowded machine, had a publish-to-receive p99 of 22.9 ms, and took 696 µs for a publish with its receive. Subscribing took 34 s.

## On a quiet machine

With TLS, 21 cores for the nodes, 34 s of warm-up and 10 s timed, the two cases alternated three times. A delivered copy took 310, 295 and 300 µs, and a direct send 214, 219 and 218.

The profiles showed no dear code of topics. They showed more packets and syncs: turns lasted 0.3 to 0.5 ms, against 1.1. A node lingers by its calls under way, and counted only its clients'.
Publishes are a third as many as sends, and so looked like a few clients that wait for each answer. Now the batches of copies between shards count too.

| One run each | CPU a copy, µs | Publish to receive p99, ms |
|---|--:|--:|
| Turns of 1.1 ms, forced | 189 | 37 |
| **Copies count as calls** | 208 | 30 |
| Direct sends | 222 | 20 |

So both goals are met in that one pair, and the one for CPU narrowly. The price is latency: the p99 had been 12 to 15 ms.

Three more alternated pairs on `03403bb3`, by `benchmarks/topics.sh` with TLS and no pinning, had 40 s of warm-up and 15 s timed. A copy took 223, 210 and 225 µs, and a direct send 223, 228 and 237.
Publish to receive had a p99 of 29 to 31 ms. So a copy is level or up to 8% cheaper, which is no more than direct sends vary by.
