package com.tidewell.tideq.raft.log;

import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encoder;
import com.tidewell.tideq.storage.GroupStorage;
import com.tidewell.tideq.storage.LogRecord;
import org.jspecify.annotations.Nullable;

/** A record which says that an entry is committed, where no later entry does. */
public record CommitMark(long index, long term) {
  private static final int TAG = 3;

  public void appendTo(GroupStorage storage) {
    storage.append(new Encoder(24).u8(TAG).number(index).number(term).toBytes(), Bytes.EMPTY);
  }

  /** Null if the record is of another kind. */
  public static @Nullable CommitMark from(LogRecord record) {
    var head = new Decoder(record.head());
    if (head.remaining() == 0 || head.u8() != TAG) return null;
    return new CommitMark(head.number(), head.number());
  }
}
