package com.tidewell.tideq.queue.view;

import com.tidewell.tideq.api.metrics.Figures;
import com.tidewell.tideq.base.SleepTag;
import com.tidewell.tideq.stream.Sleep;
import java.util.Set;

/**
 * Finds when a queue's oldest message began to age. After a long delay that need not be its first,
 * and the stream's index of starts also has messages that are gone but whose bodies are kept.
 */
public final class OldestStart extends LongWalk {
  private final Sleep sleep;
  private final Set<Long> left;

  /** In the stream's time, as is the next. */
  private final long nowMillis;

  /** Of the live messages before {@link #next}. */
  private long bestMillis = Sleep.NEVER;

  private long next = Sleep.NEVER;

  private OldestStart(QueueView view, Set<Long> left) {
    super(view);
    this.left = left;
    sleep = view.context.stores.stream().sleep();
    nowMillis = view.context.stores.streamMillis();
  }

  /** Leaves out those, which are on the move here and have arrived in their targets. */
  public static OldestStart of(QueueView view, Set<Long> left) {
    var walk = new OldestStart(view, left);
    walk.askTheIndex();
    walk.takeASlice();
    return walk;
  }

  /** As of the walk's beginning. */
  public long ageMillis() {
    return isThrough() ? Math.max(0, nowMillis - bestMillis) : Figures.UNKNOWN;
  }

  @Override
  public boolean isThrough() {
    return next == Sleep.NEVER;
  }

  @Override
  void step() {
    long live = nextLive(next);
    var entry = live == next ? view.context.stores.entry(view.subject, live) : null;
    if (entry != null)
      bestMillis = Math.min(bestMillis, entry.timeMillis() + SleepTag.seconds(entry.tag()) * 1000L);
    next = sleep.nextStartedBefore(view.subject, Math.max(next, live - 1), bestMillis);
  }

  private void askTheIndex() {
    long first = nextLive(1);
    if (first > view.lastSequence()) return;
    long leastMillis = sleep.firstStartMillis(view.subject, first - 1);
    boolean isOfALiveOne =
        leastMillis == Sleep.NEVER
            || !sleep.isUsedBy(view.subject)
            || isLive(sleep.nextStartedBefore(view.subject, first - 1, leastMillis + 1));
    if (isOfALiveOne) bestMillis = leastMillis;
    else next = first;
  }

  private boolean isLive(long sequence) {
    return nextLive(sequence) == sequence;
  }

  private long nextLive(long from) {
    long live = view.nextAwake(from);
    while (left.contains(live)) live = view.nextAwake(live + 1);
    return live;
  }
}
