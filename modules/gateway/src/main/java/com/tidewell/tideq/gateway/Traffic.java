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

  private static final int[] BOUNDS = Ints.toArray(BOUNDS_MILLIS);
  private static final int BUCKETS = BOUNDS_MILLIS.size() + 1;

  /** For each kind, its buckets and then the sum of its milliseconds. */
  private final AtomicLongArray successes =
      new AtomicLongArray(Kind.values().length * (BUCKETS + 1));

  private final AtomicLongArray failures = new AtomicLongArray(SqsError.values().length);

  void succeeded(Kind kind, long millis) {
    int bucket = 0;
    while (bucket < BUCKETS - 1 && millis > BOUNDS[bucket]) bucket++;
    int first = firstSlot(kind);
    add(successes, first + bucket, 1);
    add(successes, first + BUCKETS, millis);
  }

  void failed(SqsError error) {
    add(failures, slot(error), 1);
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
