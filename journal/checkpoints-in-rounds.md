# Checkpoints in rounds

**Decision.** A checkpoint cuts every group in turn, waits for the log to be synced past the cuts, and writes them as one RocksDB batch and one flush.

## The problem

Restart must not read the backlog, and the log cannot be freed until what it told is saved elsewhere.
In our trial of RocksDB, a row per step cost 12 to 81 µs of CPU a message. So groups keep hot state in
memory and write pages now and then, and those pages must agree with the log after any crash.

## What we built

A round cuts every group in turn, each on its own loop. It waits until the log is synced past the
cuts, writes them as one RocksDB batch, and flushes. Until then a group reads its changes from two
layers on top of the database: the open changes, and the sealed ones being written. Both are [packed in arrays](checkpoint-rows-in-arrays.md).

The alternatives below were reasoned about, not built.

- **A checkpoint per group, each at its own time.** That needs a flush per group, or bookkeeping of
  which flush covered which. With rounds, the place where recovery starts is simply the synced
  address at the start of the round, and an idle group holds nothing back.
- **Writing pages straight into RocksDB.** It flushes when it likes, and could then hold the effect
  of a record that a power cut takes from the log.

## Cases that shaped it

- **RocksDB takes a truncated manifest for a crash,** and opens at an older state without a word. The
  log would replay most of the difference, but not a change made to pages alone. So each checkpoint
  ends with a synced note in the log, and pages older than a note are damage.
- **Drop, then a new replica, then a crash** would replay the new replica's records onto the old
  one's pages. A drop is therefore a note in the log too.
- **A stored group that nobody has replayed** holds the start of the log where it is. That is safe,
  but fills the disk, so it is logged.
- **A save that always writes** must not count as a change, or an idle node would never rest. But a
  group can apply a record after its cut and touch nothing, so activity ends with one extra round.

## How we know

`CrashTest` crashes a small store at every disk step, by kill and by power cut. It also passed 20,000
seeds of ten crashes each, with stalls. It found no bug in the first version, so we planted ten.

| Planted bug | Caught by |
|---|---|
| Acknowledge without the sync | `CrashTest`, `DamageTest` |
| No directory sync for a new segment | `CrashTest`, `LogTest` and others |
| No flush of the pages | `CrashTest`, `PagesPropertyTest` and others |
| Pages written before the log is synced | `CrashTest` (seeds only), `ReclaimTest` |
| Segments freed before the flush | `CrashTest` alone |
| Recovery starts at the round's end, not its start | `CrashTest` alone (seeds only) |
| Recovery does not sync what it read | `CrashTest` alone |
| Unsynced memory is reused | `CrashTest`, `LogTest`, `ReclaimTest` |
| No search for later batches | `DamageTest`, `RecoveryFuzzTest` |
| A record's checksum ignores its address | **Nothing.** `DamageTest` now has a case that catches it. |

The last one lived because simulated records rarely line up with those of a recycled file. Real ones
of a fixed size would.

## Rarer under load

With Zipf traffic each checkpoint rewrites much the same queues' rows, and RocksDB then compacts them. So a busy node waits 20 s, unless its log or its unsaved pages call for one sooner.
A restart then replays up to 512 MiB, as it already did at the peak.

At 8,000 messages a second on 8 cores, CPU a message was 467 µs against 473 and 479 on one machine, and 471 and 492 against 499 on a noisier one: about 2%.
We also hoped for a shorter tail, since one long run had its slow seconds at checkpoints. These runs did not show that. A second's send p99 was 5 to 10 ms either way.

## Spread out

Each cut used to queue the next as a foreground task. A round is about 50 ms of loop work, a call waits for several turns, and so sends took 75 to 130 ms while it lasted.
Replicas write the same bytes, so they did this together.

Cuts now run in the background, up to 25 ms apart, and within half of the time that the last interval took. The gaps go as soon as anything waits: a caller, a short disk, or the next
checkpoint. The log or time between checkpoints varies by a quarter at random. So a restart may replay a quarter more, and up to 25 ms of log for each group besides.

| Trial | Together | Spread |
|---|---|---|
| A prototype with gaps of 15 ms; 26,000 a second on two threads a node. p99 of a checkpoint's worst tenth of a second, ms | 69, 55, 41, 24 | 32, 25, 18, 20 |
| This code, switched every 15 s in one cluster; 17,000 a second on three threads a node, which were 65% busy. Send p99, ms | 12.3, 12.3 | 14.3, 13.8 |

So it helps full threads, and **did nothing for threads with time to spare**. In the second trial the machine was shared, and the slowest moments had [other causes](what-is-left-in-the-tail.md).
A cut took 0.9 ms at the median and 7 at most, so splitting one was not worth building.
