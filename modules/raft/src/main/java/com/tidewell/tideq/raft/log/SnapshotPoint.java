package com.tidewell.tideq.raft.log;

import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encodable;
import com.tidewell.tideq.base.Encoder;
import com.tidewell.tideq.raft.membership.Membership;

/** The place in the log that a checkpoint or a snapshot shows, and who the members were there. */
public record SnapshotPoint(long index, long term, long timeMillis, Membership membership)
    implements Encodable {
  @Override
  public void encode(Encoder out) {
    out.number(index).number(term).number(timeMillis).value(membership);
  }

  public static SnapshotPoint decode(Decoder in) {
    return new SnapshotPoint(in.number(), in.number(), in.number(), Membership.decode(in));
  }
}
