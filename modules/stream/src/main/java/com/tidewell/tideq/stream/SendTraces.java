package com.tidewell.tideq.stream;

import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encoder;
import com.tidewell.tideq.storage.Pages;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a {@link SendTrace} with each message whose first attempt may lie uncommitted on a replica
 * that has missed an election. The trace follows it to other subjects of this stream.
 *
 * <p>Each epoch begins by tracing. A subject stops after one dedup window, and all stop once the
 * log says that every replica has the epoch's start. Nothing is traced before the first {@link
 * Command.AgreeEpoch}, which only version 8 writes.
 */
final class SendTraces {
  static final long NO_BASE = -1;

  private final Pages table;
  private final MessageIndex index;
  private boolean isEnabled;
  private long agreedBase;

  SendTraces(Pages table, MessageIndex index) {
    this.table = table;
    this.index = index;
    var row = table.get(RowKind.AGREED_EPOCH.key());
    isEnabled = row != null;
    agreedBase = row == null ? NO_BASE : new Decoder(row).signed();
  }

  boolean isEnabled() {
    return isEnabled;
  }

  boolean areKeptIn(long base) {
    return isEnabled && base > agreedBase;
  }

  void agree(long base) {
    isEnabled = true;
    agreedBase = Math.max(agreedBase, base);
    table.put(RowKind.AGREED_EPOCH.key(), new Encoder(10).signed(agreedBase).toBytes());
  }

  void keepWithLast(long subjectId, SendTrace trace) {
    var subject = index.subject(subjectId);
    index.noteLastTraced(subject);
    var page = PageId.of(subject.id, subject.last);
    setSlots(page, slots(page) | (1L << PageId.slotOf(subject.last)));
    table.put(key(subject.id, subject.last), new Encoder(56).value(trace).toBytes());
  }

  @Nullable SendTrace of(long subject, long sequence) {
    if (sequence == 0 || sequence > index.subject(subject).tracedThrough) return null;
    var row = table.get(key(subject, sequence));
    return row == null ? null : SendTrace.decode(new Decoder(row));
  }

  /** That of the message which is being moved or copied, if its source is in this stream. */
  @Nullable SendTrace ofSource(Command.AppendToInbox arrival, Inbox.@Nullable Span span) {
    if (!isEnabled || (arrival.inOrder() && span == null)) return null;
    long source = span == null || span.origin() == 0 ? arrival.channel().source() : span.origin();
    long serial = arrival.number() + (span == null ? 0 : span.base());
    return of(source, index.subject(source).sequenceOf(serial));
  }

  void drop(PageId page, long released) {
    if (page.sequenceOf(SlotPage.firstOf(released)) > index.subject(page.subject()).tracedThrough)
      return;
    long traced = slots(page);
    if ((traced & released) == 0) return;
    for (long rest = traced & released; rest != 0; rest &= rest - 1)
      table.delete(key(page.subject(), page.sequenceOf(SlotPage.firstOf(rest))));
    setSlots(page, traced & ~released);
  }

  private long slots(PageId page) {
    var row = table.get(RowKind.TRACED_SLOTS.key(page));
    return row == null ? 0 : new Decoder(row).fixed64();
  }

  private void setSlots(PageId page, long slots) {
    if (slots == 0) table.delete(RowKind.TRACED_SLOTS.key(page));
    else table.put(RowKind.TRACED_SLOTS.key(page), new Encoder(8).fixed64(slots).toBytes());
  }

  private static Bytes key(long subject, long sequence) {
    return RowKind.TRACE.key(subject, sequence);
  }
}
