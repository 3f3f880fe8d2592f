package com.tidewell.tideq.raft.log;

import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encodable;
import com.tidewell.tideq.base.Encoder;
import com.tidewell.tideq.raft.recovery.Doubts;
import com.tidewell.tideq.storage.GroupStorage;
import com.tidewell.tideq.storage.LogRecord;
import org.jspecify.annotations.Nullable;

/**
 * What a replica must remember besides its entries. Each change is a record in the node's log.
 *
 * @param vote whom it voted for in that term, or 0
 * @param cleared the node's doubts when this replica was last trusted
 * @param time a log time that has been reached, which matters when the log is idle
 */
public record HardState(long term, int vote, Doubts cleared, LogClock.Reading time)
    implements Encodable {
  private static final int TAG = 2;

  void appendTo(GroupStorage storage) {
    storage.append(new Encoder(48).u8(TAG).value(this).toBytes(), Bytes.EMPTY);
  }

  /** Null if the record is of another kind. */
  public static @Nullable HardState from(LogRecord record) {
    var head = new Decoder(record.head());
    return head.remaining() > 0 && head.u8() == TAG ? decode(head) : null;
  }

  @Override
  public void encode(Encoder out) {
    out.number(term).number(vote).value(cleared).value(time);
  }

  public static HardState decode(Decoder in) {
    return new HardState(
        in.number(), in.smallNumber(), Doubts.decode(in), LogClock.Reading.decode(in));
  }
}
