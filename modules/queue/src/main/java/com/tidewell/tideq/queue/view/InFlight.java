package com.tidewell.tideq.queue.view;

import com.tidewell.tideq.queue.store.MessageRecord;
import com.tidewell.tideq.queue.support.TimedSet;

/**
 * An overflow's messages that are under a running lease, or on their way to another queue.
 * Deadlines are in the state group's time.
 */
final class InFlight extends TimedSet {
  private final ViewContext context;
  private final long subject;

  InFlight(ViewContext context, long subject) {
    super(context.caps.blockBits());
    this.context = context;
    this.subject = subject;
  }

  @Override
  public long deadlineMillis(long sequence) {
    return deadlineMillis(context.read(subject, sequence));
  }

  static long deadlineMillis(MessageRecord record) {
    return record.isLeased() ? record.untilMillis() : NEVER;
  }
}
