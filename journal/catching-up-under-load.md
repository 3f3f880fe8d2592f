# Catching up under load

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
