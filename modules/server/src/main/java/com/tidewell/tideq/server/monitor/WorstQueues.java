package com.tidewell.tideq.server.monitor;

import static java.util.Comparator.comparingLong;

import com.google.common.collect.Comparators;
import com.tidewell.tideq.api.metrics.Figures;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.ToLongFunction;

/**
 * Picks the few queues that are worth exporting. Lapsed leases, refused receipts and expired
 * messages only add up, so they rank by their recent growth: old trouble must not hide new.
 */
final class WorstQueues {
  /** The window of the alerts. Growth is measured over one to two of these. */
  static final Duration WINDOW = Duration.ofMinutes(15);

  /** By subject, and only the queues that had had trouble. */
  private Map<Long, Figures> baseline = Map.of();

  private Map<Long, Figures> nextBaseline = Map.of();
  private long dueNanos;

  WorstQueues(long nowNanos) {
    dueNanos = nowNanos;
  }

  /** Takes the figures of all the queues that the node leads. */
  void observe(List<Figures> queues, long nowNanos) {
    if (nowNanos - dueNanos < 0) return;
    dueNanos = nowNanos + WINDOW.toNanos();
    baseline = nextBaseline;
    nextBaseline = new HashMap<>();
    for (var queue : queues) {
      if (queue.lapsedLeases() + queue.refusedReceipts() + queue.expiredMessages() > 0)
        nextBaseline.put(queue.subject(), queue);
    }
  }

  /** The worst {@code most} by each measure, together. */
  Set<Figures> among(List<Figures> queues, int most) {
    var worst = new HashSet<Figures>();
    for (var level :
        List.<ToLongFunction<Figures>>of(
            queue -> queue.visible() + queue.inFlight() + queue.delayed(),
            Figures::storedBytes,
            Figures::oldestAgeMillis,
            Figures::nearingRetention)) {
      worst.addAll(greatest(queues, level, comparingLong(level), most));
    }
    for (var total :
        List.<ToLongFunction<Figures>>of(
            Figures::lapsedLeases, Figures::refusedReceipts, Figures::expiredMessages)) {
      var order = comparingLong((Figures queue) -> growth(queue, total)).thenComparingLong(total);
      worst.addAll(greatest(queues, total, order, most));
    }
    return worst;
  }

  private long growth(Figures queue, ToLongFunction<Figures> total) {
    var before = baseline.get(queue.subject());
    return total.applyAsLong(queue) - (before == null ? 0 : total.applyAsLong(before));
  }

  private static List<Figures> greatest(
      List<Figures> queues, ToLongFunction<Figures> measure, Comparator<Figures> order, int most) {
    return queues.stream()
        .filter(queue -> measure.applyAsLong(queue) > 0)
        .collect(Comparators.greatest(most, order));
  }
}
