package com.tidewell.tideq.queue.cleanup;

import com.tidewell.tideq.queue.support.DeadlineHeap;
import com.tidewell.tideq.queue.view.QueueView;
import com.tidewell.tideq.queue.view.Views;
import it.unimi.dsi.fastutil.longs.LongArrayFIFOQueue;
import org.jspecify.annotations.Nullable;

/**
 * When the sweeper visits which queue. A queue that has changed joins a plain line, since all wait
 * equally long. Only work that lies further ahead needs an appointment, which seldom changes.
 */
final class SweepSchedule {
  /** How long after a change a queue is visited. The wait lets releases form ranges. */
  static final long GATHER_MILLIS = 1000;

  private static final int SPARE_APPOINTMENTS = 1024;

  private final Views views;

  /** Pairs of a time and a subject. */
  private final LongArrayFIFOQueue line = new LongArrayFIFOQueue();

  /** Subjects. An appointment that is brought forward leaves its old time here. */
  private DeadlineHeap appointments = new DeadlineHeap();

  private int tidyAtSize = SPARE_APPOINTMENTS;

  /** Those in the line up to this time are due at once. */
  private long hurriedThroughMillis = Long.MIN_VALUE;

  SweepSchedule(Views views) {
    this.views = views;
  }

  /** {@link SweepState#NEVER} if there is nothing. */
  long nextMillis() {
    return Math.min(firstInLineMillis(), appointments.firstDeadlineMillis());
  }

  void addToLine(QueueView view, long nowMillis) {
    view.inLine = true;
    line.enqueue(nowMillis + GATHER_MILLIS);
    line.enqueue(view.subject());
  }

  /** For those that are in the line now. */
  void hurry(long nowMillis) {
    hurriedThroughMillis = nowMillis + GATHER_MILLIS - 1;
  }

  /** Does nothing if the queue has an earlier appointment. */
  void appoint(QueueView view, long dueMillis) {
    if (dueMillis >= view.sweepState().appointmentMillis) return;
    view.sweepState().appointmentMillis = dueMillis;
    appointments.add(dueMillis, view.subject());
    if (appointments.size() < tidyAtSize) return;
    appointments = appointments.filtered((millis, subject) -> appointed(subject, millis) != null);
    tidyAtSize = 2 * appointments.size() + SPARE_APPOINTMENTS;
  }

  /** Null if the entry is out of date. */
  @Nullable QueueView removeNext() {
    long dueMillis = appointments.firstDeadlineMillis();
    if (dueMillis < firstInLineMillis()) {
      var view = appointed(appointments.removeFirst(), dueMillis);
      if (view != null) view.sweepState().appointmentMillis = SweepState.NEVER;
      return view;
    }
    line.dequeueLong();
    var view = views.ifLoaded(line.dequeueLong());
    if (view != null) view.inLine = false;
    return view;
  }

  private long firstInLineMillis() {
    if (line.isEmpty()) return SweepState.NEVER;
    long dueMillis = line.firstLong();
    return dueMillis <= hurriedThroughMillis ? dueMillis - GATHER_MILLIS : dueMillis;
  }

  private @Nullable QueueView appointed(long subject, long dueMillis) {
    var view = views.ifLoaded(subject);
    return view != null && view.sweepState().appointmentMillis == dueMillis ? view : null;
  }
}
