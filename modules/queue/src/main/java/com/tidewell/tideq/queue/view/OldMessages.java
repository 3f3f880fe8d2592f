package com.tidewell.tideq.queue.view;

import com.google.common.collect.ImmutableSortedSet;
import com.tidewell.tideq.api.metrics.Figures;
import com.tidewell.tideq.stream.Sleep;
import java.util.Set;

/**
 * Counts a queue's messages that are past some age. Of those that were sent so long ago, it leaves
 * out each run whose long delays have ended since.
 */
public final class OldMessages extends LongWalk {
  private final Sleep sleep;
  private final ImmutableSortedSet<Long> left;
  private final long cutOffMillis;
  private final long last;
  private long countedThrough;
  private long counted;

  private OldMessages(QueueView view, Set<Long> left, long ageMillis) {
    super(view);
    var stores = view.context.stores;
    this.left = ImmutableSortedSet.copyOf(left);
    sleep = stores.stream().sleep();
    cutOffMillis = stores.streamMillis() - ageMillis;
    last = stores.stream().lastBefore(view.subject, cutOffMillis);
    countedThrough = view.oldest() - 1;
  }

  /** Leaves out those, which are on the move here and have arrived in their targets. */
  public static OldMessages of(QueueView view, Set<Long> left, long ageMillis) {
    var walk = new OldMessages(view, left, ageMillis);
    walk.takeASlice();
    return walk;
  }

  public long count() {
    return isThrough() ? counted : Figures.UNKNOWN;
  }

  @Override
  public boolean isThrough() {
    return countedThrough >= last;
  }

  @Override
  void step() {
    long young = sleep.nextStartedSince(view.subject, countedThrough, cutOffMillis);
    counted += uncountedThrough(Math.min(young - 1, last));
    countedThrough =
        young > last ? last : sleep.nextStartedBefore(view.subject, young, cutOffMillis) - 1;
  }

  private long uncountedThrough(long through) {
    long live = liveThrough(through) - liveThrough(countedThrough);
    // The view may have let go of those that left since the walk began.
    return Math.max(0, live - left.subSet(countedThrough, false, through, true).size());
  }

  private long liveThrough(long through) {
    return view.undelayedThrough(through) + view.delayedThrough(through);
  }
}
