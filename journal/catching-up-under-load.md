# Catching up under load

**Decision.** A leader pins the log that a lagging follower will need, and slows new entries for one that cannot gain. Catch-up has since become [background work](background-work.md), and takes bodies from [two donors](two-donors.md).

All runs had the nodes and the generator on 10 shared cores (`taskset -c 22-31`).

## Snapshots that never ended
A snapshot did not pin the leader's window of 131,072 entries. One queue at 60,000 messages a second
goes through that in about 2 s, and its snapshot, which holds the dedup window, takes longer.

`FAULT_AT=20 benchmarks/stall.sh restart --queues 1 --tenants 1 --batch 10 --size 100 --rate 60000 --warmup 15s --duration 50s`

| Code | Result |
|---|---|
| 724fff5 | Six snapshots in 26 s. The lag swung between 216,000 and 378,000 entries until the load ended. |
| With the pin | One snapshot, and caught up 10 s after the restart. |

No client saw anything wrong, which is the danger: the shard stayed one failure from an outage for as long as it was busy.

| Option (only the last was built) | Verdict |
|---|---|
| Larger windows for all groups | 64 groups would each pay for what one needs, and a dead node would fill them all. |
| Slow the senders until the follower is level | Turns a lagging minority into an outage. |
| Stream entries to the follower beside the snapshot | It cannot apply them yet, so it needs a second log. |
| **The leader pins, on entries borrowed from one pool a node** | Chosen. The heap stays bounded, and only a follower that answers can pin. |

The disk needed a pin too: the 4 GiB kept for lagging peers is ten seconds at full load. What remains: when the pool of 11 million
entries or 32 GiB of log runs out first, the snapshot still repeats. By arithmetic, one queue at 80,000 a second has about 100 s of
entries, and 80 s of log with 4 KB bodies.

## A replica that stayed behind
`bin/faults random` at full size failed because a restarted replica was still behind after 90 s. It was not known whether it was starved or stuck.
We had each leader log its lagging followers every 2 s, and ran seed 9101 on 8 of the cores. It failed the same way, with lags of 11,973 and 10,314.

It was starved, and not of CPU. The follower was streaming, its link was not congested, and about 0.2 MB of its 8 MB window was in flight.
The leader spent 70 to 80% of the time waiting for **one read of 256 KiB at a time**. A trip to a reader thread and back took 5 to 7 ms, which with
the entries that it fitted made 17 to 39 MB/s. Each of the two bulk streams wrote 25 MB/s.

| Seed 9101 | A stream's catch-up | Healthy after node 3's restart |
|---|---|---|
| One append a trip (`d31f2aa`, with the harness's new bound) | 17 to 39 MB/s | Not in 90 s |
| Half the window a trip, kept until the link has room | 50 to 90 MB/s | 22 s |

Sending all that a trip brings at once would have been simpler, but several groups share a link that drops what exceeds 24 MB.

### Right of way
A faster read only moves the limit. If the load saturates the disks or the links, a follower that has the same as the others runs exactly as fast as the log grows.
`CatchUpTest` shows that with thin links: without a brake the lag stays for good. The table above rejects slowing the senders, since that turns a lagging
minority into an outage. The brake that was built has bounds against that.

| Rule | Why |
|---|---|
| Only committed entries that wait to be sent count as a backlog | A distant follower always has entries in flight. Counting those would brake to 80% of a pace that the brake itself sets. |
| Only after 5 s, and with over a second's entries to go | A healthy group never meets it. There it costs a comparison for each follower and proposal. |
| New entries get 80% of what the follower takes | A follower that gains by a quarter already is not braked at all. At worst 10 s of outage take 50 s to make up. |
| Only if the follower takes 75% of the usual pace | Writes keep 60% at least. A slow disk must not set the shard's pace. |

So **a replica under 75% of the load still never converges**, by choice. Between 75 and 100% the shard runs, on average, at that replica's pace.

The brake is proven only in simulation. In two runs of seed 9102 with five nodes it logged 11 decisions: in ten the follower took at least 1.8 times the load or under 75% of it.
Once it set a limit below the load, for less than one period.

### Snapshots' bodies
A restored node then took 28 s over the snapshot of one bulk stream. Its bodies came in two batches of 1 MiB at a time, of 40 to 80 ms each. It now asks for the four that a
donor serves. Before, fetches of over 100 MB ran at 20 to 47 MB/s; after, 21 to 36 MB/s, on cores of which others took 34% and not 18%, so that a batch took 80 to 170 ms. That is no clean comparison.

### A move task at half its rate
With the replicas level, seed 9102 failed on something else: a move task had not ended after 90 s. The history showed it moving about 50 messages a second, of the 100 asked for,
with 4,700 to move. It paused for a tenth of a second after each tenth of a second's batch, and its barriers and commits came on top. A batch now covers the time since the last one.
In `MovesTest`, with 45 ms a hop, 1,000 messages at 100 a second took 28.9 s, and now take under 13.

## Deletes with every node 300 ms late
`stale-reads` did 18,120 deletes a second in its last phase, of the 20,000 wanted. The cores had idle time, and 1.5 MB of a 16 MB window was in flight. The scenario has room for 6 s of jobs, so latency binds.
A forwarded call takes two round trips, 1.2 s, and the router repeated it after 1 s. A receive must wait for its latest attempt, which was then a replay.

| Mean time of a job's calls, ms | Send | Receive | Delete | Read | Deletes a second |
|---|---|---|---|---|---|
| Every overdue call is repeated (times from `--small`) | 1,038 | 1,980 | 1,043 | 2,098 | 18,120 |
| Calls are repeated once overtaken | 1,035 | 1,063 | 1,041 | 2,197 | 20,306 |

The margin is thin, and the read is what is left. For a message that is gone it asks twice, the second time for a dead letter with that ID. Asking both at once would halve it,
but would make every read of a present message pay for a search, so it was not built.

## A restarted node answers slowly
Calls to a node that had just restarted took up to 9 s. The first guess was that answers are dropped on a congested link. Reading the code
showed that only relayed ones are. The second was that they queue behind catch-up traffic, so entries that were already
committed were made to wait once a link held 1 MB, instead of 4 MB.

| `PAUSE_FOR=8 benchmarks/stall.sh restart --queues 1000 --rate 10000` | Longest stall | Caught up |
|---|---|---|
| As it is | 5.3 s, 3.6 s | 12 s, 7 s |
| Catch-up gives way at 1 MB | 3.0 s; 19.4 s with the cores saturated before the fault | 6 s; 18 s |

That is within the noise, so the change was dropped. A cold JVM on scarce cores is the next suspect, and holding the client port
closed until the node is ready the next thing to try: see [where a stall goes](where-a-stall-goes.md).

A pair of runs at 4,000 a second, with the kill only 9 s after a cold start and some 2,700 calls in doubt, is left out of the table. The unchanged code stalled for 8.5 s. In the one with
the dropped change, a message took 32 s from send to receive: one visibility timeout. So a retried receive probably does not always get
back the claim of its lost attempt. Nothing was lost or duplicated, and [it has six possible causes](retried-receives.md).

## Restarts of a deep node
With about 50 million dedup keys, loading them was 54% of a restart's CPU time: 25% for a RocksDB look-up a row, and 19% for cache misses
while indexing. The look-ups became one scan, whose gain was not timed. The 167 million messages cost next to nothing, since no
step reads them.

## Recovery in the scenarios
On `ffdd182`, with 8 cores, `random` was healthy 18 to 34 s after each restart on three nodes, and a build just before it 40 to 51 s on five. `retry-storm` then acknowledged no send for about 20 s,
and showed new leaders after 34 s. With 32 cores, `dac365c` showed them after 8.5 s. Why even that takes so long was not traced.
