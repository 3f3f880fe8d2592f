package com.tidewell.tideq.queue.lease;

import com.tidewell.tideq.queue.store.MessageRecord;
import com.tidewell.tideq.queue.support.SequenceSet;
import com.tidewell.tideq.queue.view.QueueView;
import com.tidewell.tideq.state.WriteListener;

/** Knows the messages that an accepted loss has parted from their leases. Mostly there are none. */
public interface StrandedMessages {
  /** Whether a candidate, whose body has been read, is about to get its lease back. */
  boolean holdsBack(QueueView view, long sequence, MessageRecord candidate);

  /** The present number of a receipt's message, or {@link SequenceSet#NONE} while it gets one. */
  long follow(long subject, long sequence, long claim);

  /**
   * Reads the record of that claim, if it is kept apart for want of its message. Nobody can tell
   * whether that will come again, so a receipt works on this record, and does not wait.
   */
  boolean read(long subject, long sequence, long claim, MessageRecord into);

  /** Replaces the lease that {@link #read} has given in this turn. */
  void put(
      long subject, long sequence, MessageRecord next, long deadlineMillis, WriteListener listener);
}
