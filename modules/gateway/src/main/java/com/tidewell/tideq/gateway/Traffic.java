package com.tidewell.tideq.gateway;

import com.google.common.primitives.Ints;
import com.tidewell.tideq.gateway.actions.Kind;
import com.tidewell.tideq.gateway.wire.SqsError;
import java.util.List;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.stream.IntStream;

/** Counts the calls of one loop. Only that loop writes, so no count needs a lock or a fence. */
public final class Traffic {
  /** The upper bounds of the latency buckets. One more bucket takes the rest. */
  public static final List<Integer> BOUNDS_MILLIS =
      List.of(1, 2, 5, 10, 20, 50, 100, 250, 500, 1_000, 2_500, 10_000);

  private static final long RECENT_WINDOW_NANOS = 5_000_000_000L;
  private static final int[] BOUNDS = Ints.toArray(BOUNDS_MILLIS);
  private static final int BUCKETS = BOUNDS_MILLIS.size() + 1;

  /** For each kind, its buckets and then the sum of its milliseconds. */
  private final AtomicLongArray successes =
      new AtomicLongArray(Kind.values().length * (BUCKETS + 1));

  private final AtomicLongArray failures = new AtomicLongArray(SqsError.values().length);

  /** The server errors of one window of time, and of the window before it. */
  private record Recent(long window, long errors, long earlierErrors) {
    Recent at(long nowNanos) {
      long now = Math.floorDiv(nowNanos, RECENT_WINDOW_NANOS);
      return now <= window ? this : new Recent(now, 0, now == window + 1 ? errors : 0);
    }
  }

  private volatile Recent recent = new Recent(Long.MIN_VALUE, 0, 0);

  void succeeded(Kind kind, long millis) {
    int bucket = 0;
    while (bucket < BUCKETS - 1 && millis > BOUNDS[bucket]) bucket++;
    int first = firstSlot(kind);
    add(successes, first + bucket, 1);
    add(successes, first + BUCKETS, millis);
  }

  void failed(SqsError error) {
    add(failures, slot(error), 1);
    if (error.isSendersFault()) return;
    var now = recent.at(System.nanoTime());
    recent = new Recent(now.window, now.errors + 1, now.earlierErrors);
  }

  /** Those of the last 5 to 10 seconds. */
  public static long recentServerErrors(List<Traffic> loops) {
    return loops.stream()
        .map(loop -> loop.recent.at(System.nanoTime()))
        .mapToLong(now -> now.errors + now.earlierErrors)
        .sum();
  }

  /** The successful calls in each bucket. Like the other readers, it is safe for any thread. */
  public static long[] buckets(List<Traffic> loops, Kind kind) {
    return IntStream.range(0, BUCKETS)
        .mapToLong(bucket -> sum(loops, firstSlot(kind) + bucket))
        .toArray();
  }

  public static long totalMillis(List<Traffic> loops, Kind kind) {
    return sum(loops, firstSlot(kind) + BUCKETS);
  }

  public static long failures(List<Traffic> loops, SqsError error) {
    return loops.stream().mapToLong(loop -> loop.failures.getOpaque(slot(error))).sum();
  }

  private static long sum(List<Traffic> loops, int slot) {
    return loops.stream().mapToLong(loop -> loop.successes.getOpaque(slot)).sum();
  }

  @SuppressWarnings("EnumOrdinal") // The slots never leave this process.
  private static int firstSlot(Kind kind) {
    return kind.ordinal() * (BUCKETS + 1);
  }

  @SuppressWarnings("EnumOrdinal") // The slots never leave this process.
  private static int slot(SqsError error) {
    return error.ordinal();
  }

  private static void add(AtomicLongArray counts, int slot, long amount) {
    counts.setOpaque(slot, counts.getPlain(slot) + amount);
  }
}
