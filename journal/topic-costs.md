# The cost of topics

**Decision.** A topic's copies arrive in order, so they raise their inbox's floor and leave no rows. Filters are walked one by one, with no index.

The goals: at 5,000 publishes a second to three queues each, a publish-to-receive p99 within 50 ms, and a copy that costs less CPU than a direct send.
All runs had three nodes on nine cores and the generator on five, on a machine whose other cores, caches and disk were busy (a load of 30 to 105 on 32 cores).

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

The goal for latency is met. The goal for CPU is not: a copy and a send are level within the noise. By the floor above, the fourth append and the calls between shards cost about what the two saved calls did.

One run with 1,000 filtered subscriptions, on a crowded machine, had a publish-to-receive p99 of 22.9 ms, and took 696 µs for a publish with its receive. Subscribing took 34 s.
