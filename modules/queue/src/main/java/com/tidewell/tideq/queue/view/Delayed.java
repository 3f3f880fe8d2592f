package com.tidewell.tideq.queue.view;

import com.tidewell.tideq.queue.store.Stores;
import com.tidewell.tideq.queue.store.Tag;
import com.tidewell.tideq.queue.support.TimedSet;

/** A queue's delayed messages. Deadlines are in the stream's time. */
final class Delayed extends TimedSet {
  private final Stores stores;
  private final long subject;

  Delayed(ViewContext context, long subject) {
    super(context.caps.blockBits());
    this.stores = context.stores;
    this.subject = subject;
  }

  @Override
  public long deadlineMillis(long sequence) {
    var entry = stores.entry(subject, sequence);
    return entry == null ? 0 : entry.timeMillis() + Tag.delayMillis(entry.tag());
  }
}
