# The garbage collector

**Decision.** G1, with a young generation of an eighth of the heap whose survivors are promoted at once. Shenandoah is a switch. [The last section](#once-calls-allocate-nothing)
has the figures for that. Those before it are of 0.1.0.

## Problem
A node allocates about 20 KB for each message and keeps about 300 MB alive. A call passes through two or three nodes, so a pause on
any of them shows in the p99, which must stay under 20 ms.

## Options
All were run with a 2 GB heap, by JVM flags alone, once each, on a 32-core machine with a busy host. The builds were within a few commits of the baseline, on either side.
No code differs between the sides, so every commit holds them all, through `TIDEQ_JAVA_OPTS`.

| Collector | Closed loop | At 30,000 a second: CPU, send p99 | Pauses |
|---|---|---|---|
| G1, 10 ms goal | 50,798/s at 332 µs (32,091 at 469 while the host was busiest) | 454 µs, 30.7 ms | 10 to 20 ms, several a second |
| Parallel | 54,313 at 306 | 424 µs, 27.8 ms | 9 to 21 ms |
| Generational Shenandoah | 48,073 at 380 | 475 µs, 19.2 ms | up to 3 ms |
| ZGC | 47,755 at 377 | fell behind while the host was busy | up to 5 ms |

## The decision for 0.1.0
G1 with a fixed young generation of 7/16 of the heap, and about six threads.

- A young collection took 8 to 12 ms on a quiet machine whatever its size, since the work is in the survivors and the old pages
  that point to new ones. Chasing a 10 ms goal, G1 shrank the young generation to 100 MB and only paused more often.
- Parallel is the cheapest, but it ends in a full collection, which on a larger heap would outlast the election timeout.
- The concurrent collectors cost 15 to 25% more CPU at saturation, and CPU a message is the first target. Shenandoah had the best
  p99 at moderate load. `TIDEQ_JAVA_OPTS='-XX:-UseG1GC -XX:+UseShenandoahGC -XX:ShenandoahGCMode=generational'` selects it.

## What failed
- Starting the heap at 1.4 GB, to save resident memory, raised young pauses from about 10 to 17 ms and the p99 from 17 to 32 ms in
  one run. The heap starts at its full size.
- A tenuring threshold of 1 at first left the median pause alone and made the long ones more frequent. See below.

## Shorter pauses
At 80,000 messages a second a node collected twice a second for about 11 ms, and every fifth collection took 30 to 47 ms, in the
checkpoint's rhythm. Each step below is one run at 45,000 to 65,000 a second on 20 cores, beside other work. So we went by the
collector's own counts (`-Xlog:gc+age=trace,gc+phases=debug`), which that does not disturb.

| Step | Survivors of a collection | Pauses, ms |
|---|---|---|
| Before | 55 MB, and 85 to 90 after a checkpoint | 11 to 13, and 22 to 62 |
| A cut's rows packed into two arrays; LZ4 works in scratch memory | 38 to 57 MB | 9 to 23 |
| A tenuring threshold of 1 | 7 MB, and 27 after a checkpoint | 6 to 24 |
| The same with the heap touched at the start | the same | 5 to 6, and 8 to 13 |
| The cut goes into a fresh copy of the open changes; heap touched | 8 to 11 MB | 5.4 to 8.6 |

- **Packing alone did nothing, and we first blamed the packed arrays.** The tree that the rows were put into had been promoted while it
  waited for the cut. A young collection takes every old object for alive, so the dead tree kept all its new rows until they were
  promoted too. Our first fix gave the same old object a new tree, and changed nothing for the same reason.
- **The earlier verdict on the threshold was wrong only because of those rows.** With them gone, nearly all that survives one
  collection is long-lived, and the default threshold copied it up to fifteen times.
- **Promoting into memory that was never touched is slow on a virtual machine:** copying 12 MB took up to 50 ms of the workers' time,
  against 10. That ends once the old generation has been collected and is used again. We do not touch the heap at the start, since
  every idle node would then hold 2 GB.
- **The 6 ms need free cores.** In ten saturated minutes on 32 cores, without touching the heap, a node's 1,542 pauses had a median of 15 ms, and a tenth
  were over 22. More calls were under way, so more survived, and the collector's threads competed with the other nodes' loops.

## The collectors again
After the packing, one run each, offered 90,000 a second on a 32-core machine whose host was busy, so all were saturated.
G1 ran eight times in small variants.

| Collector | Messages/s | CPU a message | Pauses, ms |
|---|---|---|---|
| G1 | 64,004 to 86,157 | 229 to 287 µs | 11 to 76 |
| Parallel | 78,874 | 253 µs | 16 to 26 |
| Generational Shenandoah, twice | 62,780 and 65,837 | 324 and 328 µs | up to 8 |
| ZGC | 66,376 | 321 µs | up to 5 |

The first and the last G1 run had the same settings and are the two ends of its range, so nothing finer can be read from it: not the
number of loops, nor huge pages for `malloc`, nor more collector threads.

## Once calls allocate nothing

We expected the pauses to go with the garbage. **They grew tenfold.** A young generation of 900 MB now lasted minutes, and gathered every row, page and pooled slot
of that time. One collection copied over 100 MB of them, and the next copied them again. Two more came from the metaspace's first threshold.

Three nodes and the generator on 8 cores, one run of 5 to 6 minutes each, at 8,000 to 10,000 messages a second. Pauses are those after the set-up.

| Young generation, tenuring threshold | Pauses, ms | How often on a node |
|---|---|---|
| 900 MB, 1, as it was | 200 to 288 | Once in the run |
| 900 MB, 0 | 137 to 210 | Once |
| **256 MB, 0** | 20 to 100 while the caches fill, then 11 to 46 | Every two minutes |
| 96 MB, 1; closed loop | 7 to 59 | Every 10 s |
| 32 MB, 1; closed loop | 2 to 46 | Every 3 s |
| Shenandoah, not generational | At most 1, and up to 16 in a closed loop's set-up | |

No size changed the CPU a message beyond noise. We had hoped that a small one would, by packing long-lived rows together sooner.

The concurrent collectors pay on every load of a reference, whether or not anything is allocated. CPU is over the generator's in the same closed loop, which cancels most of the host's drift.

| Collector | Runs | G1, alternated with it | Dearer by |
|---|---|---|--:|
| ZGC | 3.13, 3.08 | 2.82, 2.77 | 11% |
| Generational Shenandoah | 3.06, 3.04 | The same | 9% |
| Shenandoah | 2.63, 2.77, 2.63, 2.81, 2.77, 2.82, 2.87, 2.93 | 2.66, 2.51, 2.68, 2.81, 2.82, 2.84, 2.66, 2.77 | 2% |
| Serial, with no limit on traps | 2.85, 2.79 | 2.94, 2.84 | -2%, but it ends in a full collection |

At 8,000 a second Shenandoah's user time was 6% higher, in one pair on two machines, and a second's send p99 was no better: 12 ms at the median against 10.
So the goal of no pause over 2 ms is **missed by default**. It would cost CPU, which comes first, and a JDK without Shenandoah would refuse to start.

Also tried, in two runs each, with no gain: huge pages for `malloc`, and no tiered compilation. Less inlining halved the compiler's time and left the speed alone.

## Touching the heap first, again

On a host that was slow to provide memory, `-XX:+AlwaysPreTouch` had cut a run's longest pause from 74 to 123 ms to 25 to 51. It would replace `HeapWarmer`, but make every idle
node 2 GB large and every restart slower. So we gave the three nodes of one cluster different flags. They share its noise, and do the same work: 17,000 messages a second for 135 s.

| Node | A pause every | Median, ms | Longest, ms |
|---|--:|--:|--:|
| As it is, with `HeapWarmer` | 14 s | 12 | 24 |
| The heap touched first | 17 s | 12 | 24 |
| A young generation of 48 MB, not 256 | 3 s | 8 | 22 |

Neither was kept. This host's memory had long been in use, so the first result may still hold on a fresh one. The small young generation stops the node for three times as long in all.

A tenth of the garbage was boxed arguments of `Invariant.check` and copies of `Member`, which are gone. A sixth is the slices that Netty's TLS makes for links.
