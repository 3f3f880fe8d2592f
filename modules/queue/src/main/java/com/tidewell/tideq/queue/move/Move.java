package com.tidewell.tideq.queue.move;

import com.tidewell.tideq.queue.store.MessageRecord;
import com.tidewell.tideq.queue.store.Stores;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One message that is moving or has moved, as its source's two stores have it. */
public record Move(Stores.Entry entry, MessageRecord record) {
  /** Null if this replica's stream lacks the message. */
  static @Nullable Move read(Stores stores, long subject, long sequence) {
    var entry = stores.entry(subject, sequence);
    if (entry == null) return null;
    var record = new MessageRecord();
    stores.read(subject, sequence, record);
    return new Move(entry, record);
  }

  static long bodyBytes(List<Move> moves) {
    return moves.stream().mapToLong(move -> move.entry.bodyBytes()).sum();
  }

  static List<Stores.Entry> entries(List<Move> moves) {
    return moves.stream().map(Move::entry).toList();
  }

  public long sequence() {
    return entry.sequence();
  }
}
