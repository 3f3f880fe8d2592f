# The stream's index: pages against rows

**Decision.** The stream's index is in pages of 64 messages. They took a third of the CPU of a row for each message.

## Problem
A node holds up to 222 million messages, so the index cannot be on the heap. It also takes 100,000
appends and as many releases a second, on each of three replicas, out of 200 µs of CPU a message for
the whole cluster. A row per message in RocksDB is the simplest thing that scales.

## What was measured
`StreamBenchmark` (test sources of `modules/stream`) runs 32 shards on one thread over the real
checkpoint store, without Raft or the log: 60,000 Zipf subjects, log time at 100,000 messages a
second, release two seconds after the append, a checkpoint every five seconds. Both layouts are in `fb27c52`;
the rows were built only as far as that benchmark needs.

```
bin/mvn -q -Dquick -pl modules/stream -am test-compile dependency:build-classpath -Dmdep.outputFile=target/cp.txt
java -Xmx1g --enable-native-access=ALL-UNNAMED \
  -cp modules/stream/target/classes:modules/stream/target/test-classes:$(cat modules/stream/target/cp.txt) \
  com.tidewell.tideq.stream.StreamBenchmark pages 4 /tmp
```

Microseconds of CPU per message on one replica. The machine (32 AMD EPYC cores) was shared with
other work, at a load of 3 to 78, so these are rough. Ranges cover every run made, and the long runs
span the two heap fixes described below. "Process" adds RocksDB's threads, the collector and the JIT.

| Layout | Messages | Runs | Append | Release | Save | Process |
|---|---|---|---|---|---|---|
| `rows`: one per message and per key | 4 M | 3 | 5.0–5.6 | 1.3 | 0 | 10.9–11.4 |
| `pages` | 4 M | 3 | 1.3–1.6 | 0.2 | 0.2 | 2.9–3.5 |
| `pages`, dedup window full | 40 M | 3 | 2.2–3.0 | 0.3 | 0.2 | 3.9–4.5 |
| `backlog`: pages, nothing released | 40 M | 3 | 3.3–4.1 | | 0.3 | 6.2–6.9 |

The rows variant is flattered: its keys never expire, it has no manifest, and at 4 million messages
it is small enough to be cached. Pages still take a third of its CPU, about 23 µs a message less over
three replicas. With 40 million messages held the heap was 197 MB, about the limit of the 32 caches,
and the index took about 16 bytes a message on disk. 222 million were not run.

## The layout, and why
- **A page is 64 messages, and its mask is the record of release.** The first plan was a floor and
  a Roaring bitmap in each subject's row. Reasoned about only: behind scattered stuck messages that
  row grows without bound and is rewritten at every checkpoint, and 32-bit page numbers last a
  subject 40 days at 80,000 a second. With masks, a page whose messages are all released has no row:
  200,000 out-of-order releases behind one stuck message leave two rows (`MessageIndexTest`).
- **The newest page lives in the subject's row.** Most of the subjects that are dirty at a checkpoint
  got one or two messages. They cost two rows each: that one, and a page of locations.
- **Closed pages are put and deleted at once**, not at the next save, so a bounded seek always
  finds the next live page. The gap that a seek found is remembered, which spares the next one the
  tombstones.
- **Subjects are cached like pages.** A deleted queue's sealed row stays for ever, so keeping all
  subjects on the heap would be a slow leak.
- **Each slot has the body's CRC32C**, a third of the index on disk. It lets a replica check a
  peer's body, makes the comparison of replicas cover bodies, and catches a record that is sound but
  is not the one meant.

## Wrong guesses
With almost nothing held, the heap after 40 million messages was 172 MB. Leaving emptied pages for
the LRU to evict had filled the caches with garbage; removing them gave 125 MB. The rest was the
manifest: a cleared `ArrayList` keeps its array, and the cache counted it as empty. Then 55 MB.
