package com.tidewell.tideq.queue.view;

import com.tidewell.tideq.queue.store.MessageRecord;
import com.tidewell.tideq.queue.store.Stores;
import com.tidewell.tideq.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A message that is about to be claimed or moved, as it was when it was chosen. */
public class Candidate {
  /** Absent or leased. The write will name its revision. */
  public final MessageRecord record = new MessageRecord();

  private final Stream.Meta meta = new Stream.Meta();
  private long sequence;

  /** Null if {@link #load} is false. */
  public static @Nullable Candidate of(Stores stores, QueueView view, long sequence) {
    var candidate = new Candidate();
    return candidate.load(stores, view, sequence) ? candidate : null;
  }

  /** False if this replica's stream does not hold the message, or it is moving or finished. */
  public final boolean load(Stores stores, QueueView view, long chosen) {
    sequence = chosen;
    if (!stores.stream().find(view.subject(), sequence, meta)) return false;
    if (!view.isUntouched(sequence) && stores.read(view.subject(), sequence, record)) {
      record.noteStandingAt(view.taskStart());
      return record.isLeased();
    }
    record.clear(meta.tag());
    return true;
  }

  public final long sequence() {
    return sequence;
  }

  public final long tag() {
    return meta.tag();
  }

  public final int bodyBytes() {
    return meta.bodyBytes();
  }

  public final Stores.Entry entry() {
    return new Stores.Entry(sequence, meta.timeMillis(), meta.tag(), meta.bodyBytes());
  }
}
