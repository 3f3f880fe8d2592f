package com.tidewell.tideq.stream;

import com.tidewell.tideq.raft.Replica;
import java.util.function.Consumer;
import java.util.function.LongPredicate;

/**
 * Finds a subject's messages by label. Once a subject's index has begun, each new message's label
 * is the top 40 bits of its tag. Earlier messages have the label 0.
 */
public final class Labels {
  /** The label of a message that is released, or has not reached this replica. */
  public static final long NONE = -1;

  private static final int MOST_SKIPS = 64;

  private final ReplicatedStream stream;
  private final StreamContext context;

  Labels(ReplicatedStream stream, StreamContext context) {
    this.stream = stream;
    this.context = context;
  }

  /** Idempotent, and final. It needs the current version. */
  public void beginIndex(long subject, Consumer<StreamOutcome> done) {
    stream.submit(new Command.IndexLabels(subject), Replica.NO_DEADLINE, done);
  }

  public boolean areIndexed(long subject) {
    return context.index().subject(subject).labelledFrom != Subject.NEVER;
  }

  public long of(long subject, long sequence) {
    var index = context.index();
    var page = index.pageHolding(subject, sequence);
    if (page == null) return NONE;
    return index.subject(subject).label(sequence, page.tag(PageId.slotOf(sequence)));
  }

  /**
   * Passes over messages from that one on whose labels are not wanted, and returns where it
   * stopped. That may be short of a wanted one, since it reads one block of tags at most.
   */
  public long passOver(long subjectId, long from, LongPredicate wanted) {
    var subject = context.index().subject(subjectId);
    if (from < subject.labelledFrom) return wanted.test(0) ? from : subject.labelledFrom;
    long endOfPage = from | (PageId.SLOTS - 1);
    long reached = readTags(subject, from, endOfPage, wanted);
    if (reached <= endOfPage) return reached;
    for (int skips = 0; skips < MOST_SKIPS && reached <= subject.last; skips++) {
      long next = context.index().labels().skip(subjectId, reached, wanted);
      if (next == reached) return readTags(subject, next, LabelIndex.endOfBlock(next), wanted);
      reached = next;
    }
    return Math.min(reached, subject.last + 1);
  }

  private long readTags(Subject subject, long from, long through, LongPredicate wanted) {
    long last = Math.min(through, subject.last);
    for (long number = PageId.numberOf(from); number <= PageId.numberOf(last); number++) {
      var page = context.index().page(subject, number);
      long unread = number == PageId.numberOf(from) ? -1L << PageId.slotOf(from) : -1L;
      for (long rest = page.filled() & unread; rest != 0; rest &= rest - 1) {
        int slot = SlotPage.firstOf(rest);
        long sequence = number * PageId.SLOTS + slot;
        if (wanted.test(subject.label(sequence, page.tag(slot)))) return sequence;
      }
    }
    return last + 1;
  }
}
