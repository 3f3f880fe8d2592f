package com.tidewell.tideq.queue.task;

import com.tidewell.tideq.api.Call;
import com.tidewell.tideq.api.Hidden;
import com.tidewell.tideq.base.ClusterVersion;
import com.tidewell.tideq.base.SleepTag;
import com.tidewell.tideq.queue.store.MessageRecord;
import com.tidewell.tideq.queue.store.Stores;
import com.tidewell.tideq.queue.store.Tag;
import com.tidewell.tideq.queue.support.SequenceSet;
import com.tidewell.tideq.queue.view.QueueView;
import java.util.Collections;
import java.util.function.LongPredicate;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Tells whether a message that is visible now was so when its part's task began.
 *
 * <p>A lease says since when it runs, but a new one erases it. So the task also lists the first
 * that were in flight. Any other that has been received again is taken to have been visible.
 */
final class TaskScope implements LongPredicate {
  private static final int MOST_LISTED = 128;

  private final Stores stores;
  private final long subject;
  private final @Nullable Hidden hidden;
  private final MessageRecord record = new MessageRecord();

  TaskScope(Stores stores, long subject, @Nullable Hidden hidden) {
    this.stores = stores;
    this.subject = subject;
    this.hidden = hidden;
  }

  static @Nullable Hidden hiddenNow(QueueView view) {
    var stores = view.context.stores;
    if (view.inFlightCount() + view.delayedCount() == 0
        || !stores.version().atLeast(ClusterVersion.V8)) return null;
    var inFlight =
        LongStream.iterate(
            view.nextInFlight(0),
            each -> each != SequenceSet.NONE,
            each -> view.nextInFlight(each + 1));
    return new Hidden(
        inFlight.limit(MOST_LISTED).boxed().toList(), stores.stateMillis(), stores.streamMillis());
  }

  /** No count says when all have moved, since a FIFO message takes along those before it. */
  static long mostToMove(Call.MoveStep step) {
    return step.hidden() == null ? step.toMove() : Long.MAX_VALUE;
  }

  /** Whether one of the task's messages up to that one is on the move, and so may come back. */
  boolean isAnyMoving(QueueView view, long through) {
    long next = view.nextDeparture(view.floor() + 1);
    while (hidden != null && hidden.inFlight().contains(next)) next = view.nextDeparture(next + 1);
    return next <= Math.min(through, view.lastSequence());
  }

  @Override
  public boolean test(long sequence) {
    if (hidden == null) return true;
    if (Collections.binarySearch(hidden.inFlight(), sequence) >= 0) return false;
    if (stores.read(subject, sequence, record)
        && record.isLeased()
        && record.claimedMillis() < hidden.stateMillis()
        && record.untilMillis() > hidden.stateMillis()) return false;
    var entry = stores.entry(subject, sequence);
    if (entry == null) return true;
    long seconds = Tag.delaySeconds(entry.tag()) + (long) SleepTag.seconds(entry.tag());
    return seconds == 0 || entry.timeMillis() + seconds * 1000 <= hidden.streamMillis();
  }
}
