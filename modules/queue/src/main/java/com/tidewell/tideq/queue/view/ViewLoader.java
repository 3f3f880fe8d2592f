package com.tidewell.tideq.queue.view;

import com.tidewell.tideq.base.Quota;
import com.tidewell.tideq.queue.store.MessageRecord;
import com.tidewell.tideq.queue.store.Spaces;
import com.tidewell.tideq.queue.store.Stores;
import com.tidewell.tideq.queue.store.Tag;
import com.tidewell.tideq.queue.support.SequenceSet;
import com.tidewell.tideq.stream.Sleep;

/**
 * Builds a queue's view from the stores, reading only the records of unreleased messages.
 *
 * <p>It leaps between the stores: the stream skips each run of released messages, whose records are
 * all finished, and the state store skips each run of waiting messages, which have none. So every
 * released run must begin with a record, a retired key or the floor, or come first. After a loss
 * the {@code Reconciler} sees to that. The stream skips {@link Sleepers} with the released.
 *
 * <p>A fragmented queue takes many turns, between which the stores change. The view follows the
 * changes to what the loader has passed, and the loader reads the rest as it is by then.
 */
final class ViewLoader {
  private final Stores stores;
  private final QueueView view;
  private final MessageRecord absent = new MessageRecord();
  private final MessageRecord record = new MessageRecord();

  /** {@link SequenceSet#NONE} once all records have been read. */
  private long recordsThrough;

  private long delaysThrough;

  ViewLoader(Stores stores, QueueView view) {
    this.stores = stores;
    this.view = view;
    view.onFloorRaised(stores.state().floor(Spaces.messages(view.subject())).key());
  }

  QueueView view() {
    return view;
  }

  /** Returns whether the view is complete. */
  boolean proceed(Quota steps) {
    if (stores.stream().sleep().countAsleep(view.subject(), view.floor()) > 0)
      view.ensureSleepers();
    while (recordsThrough != SequenceSet.NONE) {
      if (steps.isSpent()) return false;
      steps.take(1);
      leap();
    }
    delaysThrough = findDelayed(stores, view, delaysThrough, steps);
    return delaysThrough == SequenceSet.NONE;
  }

  void onWritten(long sequence, MessageRecord before, MessageRecord after) {
    if (sequence <= recordsThrough) view.onWritten(sequence, before, after);
  }

  void onAsleep(long sequence, long timeMillis, long tag) {
    if (sequence <= recordsThrough) view.onAppended(sequence, timeMillis, tag);
  }

  void onWoke(long sequence) {
    if (sequence <= recordsThrough) view.onWoke(sequence);
  }

  /**
   * Reads the tags of the last quarter of an hour, if the queue has ever had a delay. Returns how
   * far the steps have lasted, or {@link SequenceSet#NONE} if to the end.
   */
  static long findDelayed(Stores stores, QueueView view, long after, Quota steps) {
    if (view.profile().delaysFrom() == 0) return SequenceSet.NONE;
    var stream = stores.stream();
    long nowMillis = stream.replica().appliedTimeMillis();
    long dueThrough = stream.lastBefore(view.subject(), nowMillis - Tag.MAX_DELAY_SECONDS * 1000L);
    long noneThrough =
        Math.max(Math.max(dueThrough, view.floor()), view.profile().delaysFrom() - 1);
    long[] reached = {SequenceSet.NONE};
    stream.scan(
        view.subject(),
        Math.max(after, noneThrough),
        (sequence, timeMillis, tag, _) -> {
          if (steps.isSpent()) {
            reached[0] = sequence - 1;
            return false;
          }
          steps.take(1);
          boolean pending = timeMillis + Tag.delaySeconds(tag) * 1000L > nowMillis;
          if (pending) view.onAppended(sequence, timeMillis, tag);
          return true;
        });
    return reached[0];
  }

  private void leap() {
    long subject = view.subject();
    long done = recordsThrough;
    var sleep = stores.stream().sleep();
    long unreleased = sleep.nextAwake(subject, done);
    // A sleeper has no record, unless it was taken or the stream is behind.
    long taken = view.profile().takenSleeper();
    if (taken > done && stores.entry(subject, taken) != null)
      unreleased = Math.min(unreleased, taken);
    if (Stores.position(stores.stream().replica()) < stores.state().reliedOn())
      unreleased = Math.min(unreleased, sleep.nextAsleep(subject, done));
    long releasedThrough =
        unreleased == Sleep.NEVER ? Math.max(done, view.lastSequence()) : unreleased - 1;
    long sleeper = sleep.nextAsleep(subject, releasedThrough);
    if (releasedThrough > done) view.removeFromTail(done + 1, releasedThrough);
    recordsThrough =
        Math.min(
            stores.recordAfter(subject, releasedThrough),
            stores.state().retiredAfter(Spaces.messages(subject), releasedThrough));
    recordsThrough = Math.min(recordsThrough, sleeper);
    if (view.floor() > releasedThrough) recordsThrough = Math.min(recordsThrough, view.floor());
    if (recordsThrough != SequenceSet.NONE) {
      if (record.read(stores.state(), subject, recordsThrough))
        view.onWritten(recordsThrough, absent, record);
      else if (recordsThrough == sleeper && !stores.isRetired(subject, sleeper))
        view.removeVisible(sleeper);
      else passRetired(recordsThrough);
    }
    view.recharge();
  }

  /** A loss may have undone its release. */
  private void passRetired(long sequence) {
    view.removeVisible(sequence);
    if (sequence > view.floor() && !stores.stream().isReleased(view.subject(), sequence))
      view.addFinished(sequence);
  }
}
