package com.tidewell.tideq.queue.lease;

import com.tidewell.tideq.queue.store.MessageRecord;
import com.tidewell.tideq.queue.support.SequenceSet;
import com.tidewell.tideq.queue.view.QueueView;

/** Knows the messages that an accepted loss has parted from their leases. Mostly there are none. */
public interface StrandedMessages {
  /** Whether a candidate, whose body has been read, is about to get its lease back. */
  boolean holdsBack(QueueView view, long sequence, MessageRecord candidate);

  /** The present number of a receipt's message, or {@link SequenceSet#NONE} while it is awaited. */
  long follow(long subject, long sequence, long claim);
}
