# The garbage collector

## Problem
A node allocates about 20 KB for each message and keeps about 300 MB alive. A call passes through two or three nodes, so a pause on
any of them shows in the p99, which must stay under 20 ms.

## Options
All were run with a 2 GB heap, by JVM flags alone, once each, on a 32-core machine with a busy host. The builds were within a few commits of the baseline, on either side.

| Collector | Closed loop | At 30,000 a second: CPU, send p99 | Pauses |
|---|---|---|---|
| G1, 10 ms goal | 50,798/s at 332 µs (32,091 at 469 while the host was busiest) | 454 µs, 30.7 ms | 10 to 20 ms, several a second |
| Parallel | 54,313 at 306 | 424 µs, 27.8 ms | 9 to 21 ms |
| Generational Shenandoah | 48,073 at 380 | 475 µs, 19.2 ms | up to 3 ms |
| ZGC | 47,755 at 377 | fell behind while the host was busy | up to 5 ms |

## Decision
G1 with a fixed young generation of 7/16 of the heap, and about six threads.

- A young collection took 8 to 12 ms on a quiet machine whatever its size, since the work is in the survivors and the old pages
  that point to new ones. Chasing a 10 ms goal, G1 shrank the young generation to 100 MB and only paused more often.
- Parallel is the cheapest, but it ends in a full collection, which on a larger heap would outlast the election timeout.
- The concurrent collectors cost 15 to 25% more CPU at saturation, and CPU a message is the first target. Shenandoah had the best
  p99 at moderate load. `TIDEQ_JAVA_OPTS='-XX:-UseG1GC -XX:+UseShenandoahGC -XX:ShenandoahGCMode=generational'` selects it.

## What failed
- Starting the heap at 1.4 GB, to save resident memory, raised young pauses from about 10 to 17 ms and the p99 from 17 to 32 ms in
  one run. The heap starts at its full size.
- A tenuring threshold of 1 left the median pause alone and made the long ones more frequent.

## What is left
At 80,000 messages a second a node collects twice a second for about 11 ms, and every fifth collection takes 30 to 47 ms. That
rhythm is the checkpoint's, so the likely survivors are its rows, which stay on the heap from the cut until the flush has ended.
These pauses set the p99. Not yet tried: dropping the rows as soon as RocksDB has them, and encoding a cut straight into one buffer.
