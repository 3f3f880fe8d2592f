package com.tidewell.tideq.queue.view;

import com.tidewell.tideq.base.SleepTag;
import com.tidewell.tideq.stream.Sleep;

/**
 * A queue's messages with a long delay. They are in none of its view's sets, and take no memory:
 * the stream says which they are, and the {@link Waker} has it wake them.
 *
 * <p>Invariant: while the stores are consistent, <b>a sleeper has a record only if the profile
 * names it as taken.</b> A removal by ID writes the two together. That sleeper is then overdue, so
 * no exact view is given, and no other is taken, until the stream has ended its sleep.
 */
final class Sleepers {
  /** A call that needs an exact view waits for messages that are later than this. */
  private static final long LATE_MILLIS = 500;

  private final CommittedView view;
  private final Sleep sleep;

  /** None is due earlier, by {@link Sleep#nowMillis}. */
  private long firstDueMillis;

  Sleepers(CommittedView view) {
    this.view = view;
    sleep = view.context.stores.stream().sleep();
  }

  void added(long timeMillis, long tag) {
    firstDueMillis = Math.min(firstDueMillis, sleep.dueMillis(timeMillis, tag));
  }

  long count() {
    return sleep.countAsleep(view.subject, view.floor());
  }

  /** One that has been taken counts as its record says. */
  long countWaiting() {
    return count() - (taken() == 0 ? 0 : 1);
  }

  long first() {
    return sleep.nextAsleep(view.subject, view.floor());
  }

  boolean contains(long sequence) {
    var entry = view.context.stores.entry(view.subject, sequence);
    return sequence > view.floor() && entry != null && SleepTag.isAsleep(entry.tag());
  }

  /** 0, or the one that has been removed by its ID. */
  long taken() {
    long sequence = view.profile().takenSleeper();
    return sequence != 0 && contains(sequence) ? sequence : 0;
  }

  /** Negative if one is due. Until then it reads nothing. */
  long millisUntilDue() {
    if (taken() != 0) return Long.MIN_VALUE;
    long nowMillis = sleep.nowMillis();
    if (firstDueMillis < nowMillis)
      firstDueMillis = sleep.firstDueMillis(view.subject, view.floor());
    return firstDueMillis - nowMillis;
  }

  boolean areLate() {
    return millisUntilDue() < -LATE_MILLIS;
  }
}
