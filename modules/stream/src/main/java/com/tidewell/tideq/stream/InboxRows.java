package com.tidewell.tideq.stream;

import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encoder;
import com.tidewell.tideq.storage.Pages;
import com.tidewell.tideq.stream.Inbox.Channel;
import com.tidewell.tideq.stream.Inbox.Row;
import com.tidewell.tideq.stream.Inbox.Span;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The {@link Inbox} as it lies in the replicated table. No channel or row is kept in memory. */
final class InboxRows {
  /** A floor that counts only for messages of the {@link Span} with that base. */
  private record SpanFloor(long base, long floor) {
    /** Whether its message cannot precede that one in one history of their sender. */
    boolean rivals(Span span, long number) {
      return base > span.base() || (base < span.base() && floor >= number);
    }
  }

  /** A channel's floors, and the highest number that has had a row. */
  private record Bounds(long losses, long floor, long highest, List<SpanFloor> spans) {
    boolean covers(long senderLosses, long candidate, @Nullable Span span) {
      if (senderLosses > losses) return false;
      for (var each : spans) {
        if (candidate <= each.floor && (span == null || span.base() == each.base)) return true;
      }
      return candidate <= floor;
    }
  }

  private final Pages table;
  private long fences;

  InboxRows(Pages table) {
    this.table = table;
    var row = table.get(RowKind.INBOX_FENCES.key());
    fences = row == null ? 0 : new Decoder(row).number();
  }

  long fences() {
    return fences;
  }

  void fence() {
    table.put(RowKind.INBOX_FENCES.key(), new Encoder(10).number(++fences).toBytes());
  }

  boolean shutsOut(long countedFences) {
    return countedFences != Inbox.ANY_FENCES && countedFences != fences;
  }

  /** A busy channel's bounds are among the unsaved changes, so a new number reads no database. */
  @Nullable Row find(Channel channel, long number) {
    if (number > bounds(channel).highest) return null;
    var key = key(channel, number);
    var value = table.get(key);
    return value == null ? null : decode(key, value);
  }

  boolean isForgotten(Channel channel, long losses, long number, @Nullable Span span) {
    return bounds(channel).covers(losses, number, span);
  }

  /** Whether a retry of that message has come from a history that its sender has lost. */
  boolean hasRetryOf(Channel channel, Span span, long number) {
    if (span.key() == 0
        || bounds(channel).spans.stream().noneMatch(each -> each.rivals(span, number)))
      return false;
    var row = find(channel, numberOfKey(span));
    if (row == null || row.memo().length() == 0) return false;
    var in = new Decoder(row.memo());
    return new SpanFloor(in.number(), in.number()).rivals(span, number);
  }

  /** Adds the rows that a message's span asks for. */
  void addRowsOf(Channel channel, Span span, long number, long sequence, long tag, long index) {
    if (span.rowNumber() != 0)
      add(new Row(channel, span.rowNumber(), sequence, tag, index, Bytes.EMPTY));
    if (!span.mayBeARetry()) return;
    var place = new Encoder(20).number(span.base()).number(number).toBytes();
    add(new Row(channel, numberOfKey(span), sequence, tag, index, place));
  }

  private static long numberOfKey(Span span) {
    return 1 + (span.key() >>> 2);
  }

  List<Row> after(Channel channel, long number, int max) {
    return scan(RowKind.after(key(channel, number)), RowKind.INBOX.end(), max);
  }

  void add(Row row) {
    var value =
        new Encoder(30)
            .number(row.sequence())
            .signed(row.tag())
            .number(row.index())
            .raw(row.memo());
    table.put(key(row.channel(), row.number()), value.toBytes());
    var bounds = bounds(row.channel());
    put(
        row.channel(),
        new Bounds(
            bounds.losses, bounds.floor, Math.max(bounds.highest, row.number()), bounds.spans));
  }

  void forget(Command.Forget forget) {
    var channel = forget.channel();
    var end = RowKind.after(key(channel, forget.last()));
    for (var row : scan(key(channel, forget.first()), end, Inbox.MOST_FORGOTTEN))
      table.delete(key(channel, row.number()));
    if (bounds(channel).spans.isEmpty()) raiseFloor(channel, forget.losses(), forget.last());
  }

  void raiseFloor(Channel channel, long losses, long number) {
    var bounds = bounds(channel);
    if (losses < bounds.losses || bounds.covers(losses, number, null)) return;
    put(channel, new Bounds(losses, number, bounds.highest, bounds.spans));
  }

  /** The floors of earlier spans become the channel's own, once their sender cannot lose them. */
  void raiseFloor(Channel channel, Span span, long number) {
    var bounds = bounds(channel);
    long floor = bounds.floor;
    var spans = new ArrayList<SpanFloor>();
    for (var each : bounds.spans) {
      if (each.base == span.base()) continue;
      if (span.isAgreed() && !each.rivals(span, number)) floor = Math.max(floor, each.floor);
      else spans.add(each);
    }
    spans.add(new SpanFloor(span.base(), number));
    put(channel, new Bounds(bounds.losses, floor, bounds.highest, spans));
  }

  private Bounds bounds(Channel channel) {
    var value = table.get(floorKey(channel));
    if (value == null) return new Bounds(0, 0, 0, List.of());
    var in = new Decoder(value);
    var bounds = new Bounds(in.number(), in.number(), in.number(), new ArrayList<>());
    while (in.remaining() > 0) bounds.spans.add(new SpanFloor(in.number(), in.number()));
    return bounds;
  }

  private void put(Channel channel, Bounds bounds) {
    var value = new Encoder(30).number(bounds.losses).number(bounds.floor).number(bounds.highest);
    for (var span : bounds.spans) value.number(span.base).number(span.floor);
    table.put(floorKey(channel), value.toBytes());
  }

  private List<Row> scan(Bytes from, Bytes to, int max) {
    var rows = new ArrayList<Row>();
    table.scan(from, to, (key, value) -> rows.add(decode(key, value)) && rows.size() < max);
    return rows;
  }

  private static Row decode(Bytes key, Bytes value) {
    var named = new Decoder(key);
    named.skip(1);
    var in = new Decoder(value);
    return new Row(
        Channel.decode(named), named.fixed64(), in.number(), in.signed(), in.number(), in.rest());
  }

  private static Bytes key(Channel channel, long number) {
    return RowKind.INBOX.newKey().value(channel).fixed64(number).toBytes();
  }

  private static Bytes floorKey(Channel channel) {
    return RowKind.INBOX_FLOOR.newKey().value(channel).toBytes();
  }
}
