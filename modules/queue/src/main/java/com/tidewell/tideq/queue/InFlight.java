package com.tidewell.tideq.queue;

/**
 * A queue's messages that are under a running lease, or on their way to another queue. Deadlines
 * are in the state group's time.
 */
final class InFlight extends TimedSet {
  private final Stores stores;
  private final long subject;

  InFlight(Stores stores, long subject) {
    this.stores = stores;
    this.subject = subject;
  }

  @Override
  long deadlineMillis(long sequence) {
    var lease = stores.lease(subject, sequence);
    return lease == null ? NEVER : lease.untilMillis();
  }
}
