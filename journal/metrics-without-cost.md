# Metrics that cost the data path nothing

**Decision.** Each loop counts calls in plain arrays, which a scrape sums. Figures of queues come from a census on the leader at scrape time, and only the worst queues get series.

Two problems. The main job is bound by cache misses, so a metric may not add shared counters or label look-ups to a call. And 60,000
queues cannot be series on every scrape, yet "which queue is stuck?" is the question people ask. The options that lost below were
reasoned about, not built.

## Calls

The Prometheus client's `Histogram` would cost a label look-up and adds on memory that all loops share. Instead each loop owns two arrays
(`Traffic`) and writes them with plain stores; a scrape sums them and hands the library finished snapshots. A successful call pays two clock
reads, a string switch and two stores. That was not timed: it is far below the noise of any run we could make.

`Loop` has only a millisecond clock. The difference of two readings is right on average, but the bucket "at most 1 ms" then holds calls of up
to 2 ms, so quantiles read about half a millisecond low. That is no matter for alerts at 250 ms. Use `tideq bench` for real figures.

## Queues

| Option | Why not |
|---|---|
| A series for each queue | 480,000 series at eight families. |
| Keep sums and a top list current on every change | Work on every message, for a figure that is read every 15 s. |
| Count at the gateway | It cannot see a lease lapse, and each queue's count would be spread over all nodes. |
| **A census on the leader, at scrape time** | Chosen. |

The census visits 128 queues a turn, and its result serves all scrapes for 5 s, so that callers without a key cannot make the loops work more
often. Lapsed leases and refused receipts are the only per-queue counters, in maps that stay empty while workers behave.

With 60,000 queues holding 120,000 messages, on three nodes and six shards of a busy shared machine (so, rough): a scrape that took a census
needed 110 to 113 ms, of which about 80 are the pauses between turns, and others 1 to 26 ms. `/metrics` had 270 series and
`/metrics/queues` 1,592.

A queue's series appears only once it is among the worst, already above zero, and `increase()` misses that first step. So the first alerts
used per-shard counters, which exist from zero, and only named the worst queues in an annotation. Totals are per shard, not per node, because a
node's sum would fall when a shard moves away, and Prometheus reads a fall as a restart.

That was wrong for a shared cluster. Its threshold, 100 lapses in 15 minutes, is under one message in a million at the planned load. And one alert
for all tenants stays firing for the first careless one, and so says nothing of the next. There is now one alert for each queue. The price is that
a single burst, in a queue that was not listed before, goes unseen by the rule; the dashboard shows it in the totals. Counting a new series' whole
value was rejected, since a queue that joins the list for its depth would raise an alert for last month's lapses.

The list then had to rank by recent growth. By their totals, 100 queues that were cured long ago would have kept a new one out.

A lease that a worker hands back with a timeout of 0 counts as lapsed. Its record looks the same, and it is a failed delivery too.

## Who may read names

A scraper is most easily given a bearer token, and the admin key is too strong to hand to one. So `/metrics` is open and
names nobody, and `/metrics/queues` takes a bearer token derived from the admin secret. It needs no storage and works while the catalog is down. The
price: it changes only when the admin key is rotated.

## Logs

A line for each failed call would flood the disk in just the outage that it describes. Each loop writes one line a second for each code, with a
request ID and a count. So most failed requests' IDs are in no log, unless the level is `DEBUG`. A worker that hangs up on its long poll is
not counted as an error, or every deploy would look like an outage.

## Checked

`MetricsTest` holds the rules, the dashboard and the runbook to the names that a real cluster exports. `PrometheusTest` has `promtool` fire every
rule, and has a real Prometheus answer every query of the dashboard. The thresholds are judgement.

Grafana is in neither Debian 12 nor the conda-forge packages at hand, so the dashboard has never been drawn. Evaluating its queries through a
real outage still found faults. With every node down, "Groups with no leader" read 0 and "Nodes ready" had no value; they are now "Shards with no leader"
and "Nodes down or not ready", which read 33 and 3. The lists of the worst queues were padded with queues at zero, and no panel showed the
memory for dedup keys, on which an alert pages.
