# Cold objects on the message path

**Decision.** A message should touch as few cold objects as it can. The structures here have since been replaced: see [the view](a-queue-in-one-object.md), [the stream](flat-stream.md) and [state writes](state-writes-in-place.md).

## The problem

With 60,000 queues, a profile put about 45 µs a message, for three replicas together, in the engine
and its two stores. Little of it was computation. A message touches its queue's view, stream row,
location page and state page, and for all but the busiest queues each object on the way is a cache
miss. Young collections took 25 to 70 ms.

## What changed (3341a4b)

| Before | After |
|---|---|
| A state write made a new page of three objects, held by an old one | The page changes in place, and its space points to the page last used |
| Caches relinked an access-ordered map at each hit, under boxed keys | A hit sets a flag, and eviction gives a second chance; the stream's keys are primitive |
| The sweeper moved a queue in a tree at each change, on every replica, and visited it twice | A plain line of numbers, one visit, and none on a follower unless memory is at stake |
| A queue's only message in flight made a heap and two hash tables | It lies in fields, and a shard's reservations share one table |
| An emptied index page dropped its array | It keeps room for two messages |

## Figures

Both builds ran at the same time, each as three nodes on one 32-core machine that was overloaded by
other work (load 65 to 84): 60,000 Zipf queues, 15,000 messages of 4 KB a second. One node of each was
sampled for 20 s with async-profiler. CPU is that node's times three, in µs a message, and includes
the storage calls that these modules make. The figures are rough, and the changes were not timed one
by one.

| After a warm-up of | Engine and stores | Collector threads | Young pauses, sum in ms | Median pause, ms | Longest, ms |
|---|---|---|---|---|---|
| 40 s | 58.5 → 44.5 | 48.3 → 14.7 | 2,166 → 1,254 | 31 → 23 | 117 → 128 |
| 40 s | 46.8 → 36.8 | 51.3 → 12.8 | 2,923 → 1,337 | 35 → 30 | 109 → 69 |
| 370 s, retirement at work | 58.5 → 40.2 | 23.3 → 6.2 | 481 → 160 | 20 → 21 | 53 → 32 |

The modules' own time fell by 21 to 31%, short of the half that we aimed for. With the collector's it
fell by 43 to 49%. Pauses became fewer, and hardly shorter. The live heap after 370 s rose from 239 to
272 MB; we did not find out which of the changes holds the difference.

## Wrong turns

- **Runs one after the other said nothing.** The first long pair gave 79 → 44 µs, but the whole node's
  cost went from 661 to 358 µs with the machine's load, and our share of it stayed at 12%. Running both
  builds at once gave them the same conditions.
- **We suspected slices that pin whole peer frames.** A class histogram showed none: byte arrays were
  48 MB of 215, at 84 bytes each.
- **The profiler blames `Runs.contains`** for 5 to 8 µs, though it runs only when a page is not cached.
  We take that for the misses of the code that it is inlined into, and have not confirmed it.

## What is left

- The dedup table's two reads of cold memory for each send: about 5 µs with a full window.
- A look in RocksDB for each new location page, which almost never exists: 2.5 to 6 µs. Skipping it is
  safe only if no abandoned snapshot has left bodies there, which would need a durable mark.
- A queue's hot fields are still spread over a dozen objects in three modules. One flat row for each
  queue would remove most of the remaining misses, at the price of the stores' independence.
