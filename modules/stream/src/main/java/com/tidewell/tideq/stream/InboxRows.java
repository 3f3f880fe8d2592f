package com.tidewell.tideq.stream;

import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encoder;
import com.tidewell.tideq.storage.Pages;
import com.tidewell.tideq.stream.Inbox.Channel;
import com.tidewell.tideq.stream.Inbox.Row;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The {@link Inbox} as it lies in the replicated table. None of it is kept in memory. */
final class InboxRows {
  private record Floor(long losses, long number) {
    boolean covers(long senderLosses, long candidate) {
      return senderLosses <= losses && candidate <= number;
    }
  }

  private final Pages table;

  InboxRows(Pages table) {
    this.table = table;
  }

  @Nullable Row find(Channel channel, long number) {
    var key = key(channel, number);
    var value = table.get(key);
    return value == null ? null : decode(key, value);
  }

  boolean isForgotten(Channel channel, long losses, long number) {
    return floor(channel).covers(losses, number);
  }

  List<Row> after(Channel channel, long number, int max) {
    return scan(RowKind.after(key(channel, number)), RowKind.INBOX.end(), max);
  }

  void add(Row row) {
    var value = new Encoder(30).number(row.sequence()).signed(row.tag()).number(row.index());
    table.put(key(row.channel(), row.number()), value.toBytes());
  }

  void forget(Command.Forget forget) {
    var channel = forget.channel();
    var end = RowKind.after(key(channel, forget.last()));
    for (var row : scan(key(channel, forget.first()), end, Inbox.MOST_FORGOTTEN))
      table.delete(key(channel, row.number()));
    var floor = floor(channel);
    if (forget.losses() < floor.losses || floor.covers(forget.losses(), forget.last())) return;
    table.put(
        floorKey(channel), new Encoder(20).number(forget.losses()).number(forget.last()).toBytes());
  }

  private Floor floor(Channel channel) {
    var value = table.get(floorKey(channel));
    if (value == null) return new Floor(0, 0);
    var in = new Decoder(value);
    return new Floor(in.number(), in.number());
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
    return new Row(Channel.decode(named), named.fixed64(), in.number(), in.signed(), in.number());
  }

  private static Bytes key(Channel channel, long number) {
    return RowKind.INBOX.newKey().value(channel).fixed64(number).toBytes();
  }

  private static Bytes floorKey(Channel channel) {
    return RowKind.INBOX_FLOOR.newKey().value(channel).toBytes();
  }
}
