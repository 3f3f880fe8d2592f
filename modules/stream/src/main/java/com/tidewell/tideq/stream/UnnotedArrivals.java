package com.tidewell.tideq.stream;

import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encoder;
import com.tidewell.tideq.storage.Pages;
import com.tidewell.tideq.stream.Inbox.Arrival;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;

/**
 * The arrivals of which the stream's user may have no record yet, in the order of the log. They are
 * few, and most are cleared before a save would write them. The row of index 0 says that listing
 * has begun.
 */
final class UnnotedArrivals {
  private final Pages table;
  private final Deque<Arrival> arrivals = new ArrayDeque<>();
  private boolean areListed;
  private long savedThrough;

  UnnotedArrivals(Pages table) {
    this.table = table;
    areListed = table.get(key(0)) != null;
    table.scan(key(1), RowKind.UNNOTED.end(), (_, row) -> arrivals.add(decode(row)));
    savedThrough = arrivals.isEmpty() ? 0 : arrivals.getLast().index();
  }

  boolean areListed() {
    return areListed;
  }

  void add(Arrival arrival) {
    if (areListed) arrivals.add(arrival);
  }

  List<Arrival> after(long index) {
    return arrivals.reversed().stream().takeWhile(each -> each.index() > index).toList().reversed();
  }

  void clear(long throughIndex) {
    if (!areListed) table.put(key(0), new Encoder(1).bool(true).toBytes());
    areListed = true;
    while (!arrivals.isEmpty() && arrivals.getFirst().index() <= throughIndex) {
      long index = arrivals.removeFirst().index();
      if (index <= savedThrough) table.delete(key(index));
    }
  }

  void save() {
    for (var each : after(savedThrough)) {
      var row = new Encoder(48).number(each.index()).value(each.channel()).bool(each.inOrder());
      table.put(key(each.index()), row.number(each.number()).number(each.sequence()).toBytes());
      savedThrough = each.index();
    }
  }

  private static Arrival decode(Bytes row) {
    var in = new Decoder(row);
    return new Arrival(in.number(), Inbox.Channel.decode(in), in.bool(), in.number(), in.number());
  }

  private static Bytes key(long index) {
    return RowKind.UNNOTED.key(index, 0);
  }
}
