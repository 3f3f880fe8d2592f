package com.tidewell.tideq.queue.view;

import com.tidewell.tideq.base.SleepTag;
import com.tidewell.tideq.stream.Sleep;
import java.util.Set;

/**
 * Finds when a queue's oldest message began to age. After a long delay that need not be its first,
 * and the stream's index of starts also has messages that are gone but whose bodies are kept.
 */
final class OldestStart {
  /** Past so many the index is believed for the rest, which can only make the age too high. */
  private static final int STEPS = 256;

  private OldestStart() {}

  /** In the stream's time, or {@link Sleep#NEVER}. It leaves out those that have left. */
  static long amongLive(CommittedView view, Set<Long> left) {
    var stores = view.context.stores;
    var sleep = stores.stream().sleep();
    long next = nextLive(view, left, 1);
    if (next > view.lastSequence()) return Sleep.NEVER;
    long leastMillis = sleep.firstStartMillis(view.subject, next - 1);
    if (leastMillis == Sleep.NEVER || !sleep.isUsedBy(view.subject)) return leastMillis;

    long least = sleep.nextStartedBefore(view.subject, next - 1, leastMillis + 1);
    if (nextLive(view, left, least) == least) return leastMillis;

    long bestMillis = Sleep.NEVER;
    for (int step = 0; step < STEPS && next != Sleep.NEVER; step++) {
      long live = nextLive(view, left, next);
      var entry = live == next ? stores.entry(view.subject, live) : null;
      if (entry != null) {
        long startMillis = entry.timeMillis() + SleepTag.seconds(entry.tag()) * 1000L;
        bestMillis = Math.min(bestMillis, startMillis);
      }
      next = sleep.nextStartedBefore(view.subject, Math.max(next, live - 1), bestMillis);
    }
    return next == Sleep.NEVER ? bestMillis : sleep.firstStartMillis(view.subject, next - 1);
  }

  private static long nextLive(CommittedView view, Set<Long> left, long from) {
    long next = view.nextAwake(from);
    while (left.contains(next)) next = view.nextAwake(next + 1);
    return next;
  }
}
