package com.tidewell.tideq.stream;

import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encodable;
import com.tidewell.tideq.base.Encoder;
import com.tidewell.tideq.base.Invariant;
import org.jspecify.annotations.Nullable;

/** A subject's replicated row. It holds the newest index page, so an append changes one row. */
final class Subject extends RowCache.Row implements Encodable {
  static final long NEVER = Long.MAX_VALUE;

  private static final int SEALED = 1;
  private static final int LABELLED = 2;
  private static final int SLEEPS = 4;
  private static final int TRACED = 8;
  private static final int BITS_BELOW_LABEL = 24;

  final long id;
  long last;

  /** Every message up to this one is released, and the next is not. */
  long floor;

  long heldBytes;
  long fencedVersion;
  boolean sealed;

  /** The first message that the {@link LabelIndex} counts. */
  long labelledFrom = NEVER;

  /** The start of the first page that the {@link SleepIndex} covers. */
  long sleepFrom = NEVER;

  /** No later message has one of the {@link SendTraces}. */
  long tracedThrough;

  /** The page of {@link #last}. */
  IndexPage tail;

  private Serials serials = Serials.NONE;

  /** The newest span of the serials, kept here so that most messages need no look at them. */
  private long spanFirst;

  private long spanBase;

  private Subject(long id) {
    this.id = id;
    this.tail = new IndexPage(PageId.of(id, 0));
  }

  static Subject decode(long id, @Nullable Bytes row) {
    var subject = new Subject(id);
    if (row == null) return subject;
    var in = new Decoder(row);
    subject.last = in.number();
    subject.floor = subject.last - in.number();
    subject.heldBytes = in.number();
    subject.fencedVersion = in.number();
    int flags = in.u8();
    subject.sealed = (flags & SEALED) != 0;
    if ((flags & LABELLED) != 0) subject.labelledFrom = in.number();
    if ((flags & SLEEPS) != 0) subject.sleepFrom = in.number();
    if ((flags & TRACED) != 0) subject.tracedThrough = in.number();
    subject.tail = new IndexPage(PageId.of(id, subject.last));
    subject.tail.readFrom(in);
    subject.setSerials(Serials.decode(in));
    return subject;
  }

  @Override
  public void encode(Encoder out) {
    out.number(last).number(last - floor).number(heldBytes).number(fencedVersion);
    out.u8(
        (sealed ? SEALED : 0)
            | (labelledFrom == NEVER ? 0 : LABELLED)
            | (sleepFrom == NEVER ? 0 : SLEEPS)
            | (tracedThrough > floor ? TRACED : 0));
    if (labelledFrom != NEVER) out.number(labelledFrom);
    if (sleepFrom != NEVER) out.number(sleepFrom);
    if (tracedThrough > floor) out.number(tracedThrough);
    out.value(tail).value(serials);
  }

  /** See {@link Labels}. */
  long label(long sequence, long tag) {
    return sequence < labelledFrom ? 0 : tag >>> BITS_BELOW_LABEL;
  }

  long serial(long sequence) {
    return sequence >= spanFirst ? spanBase + sequence : serials.of(sequence);
  }

  /** Whether the message, which came at that time, may repeat a send of an earlier epoch. */
  boolean isEarlyInItsEpoch(long sequence, long timeMillis) {
    return timeMillis - serials.beganMillis(sequence) <= Stream.DEDUP_WINDOW_MILLIS;
  }

  long sequenceOf(long serial) {
    return serials.sequenceOf(serial, last);
  }

  /** Says which base the next message's serial number has. */
  void useSerialBase(long base, long timeMillis) {
    if (base != spanBase) setSerials(serials.with(last + 1, base, timeMillis, floor));
  }

  /** The old tail must have been written as a page of its own. */
  void leapTo(long start) {
    Invariant.check(start > last, "subject %d has used up the numbers of one loss", id);
    if (!holdsMessages()) floor = start;
    last = start;
    tail = new IndexPage(PageId.of(id, start));
  }

  boolean holdsMessages() {
    return floor < last;
  }

  long tailNumber() {
    return PageId.numberOf(last);
  }

  @Override
  int heapBytes() {
    return 128 + tail.heapBytes() + (spanFirst == 0 ? 0 : serials.heapBytes());
  }

  private void setSerials(Serials next) {
    serials = next;
    if (next.spans().isEmpty()) return;
    spanFirst = next.spans().getLast().first();
    spanBase = next.spans().getLast().base();
  }
}
