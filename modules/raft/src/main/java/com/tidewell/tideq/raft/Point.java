package com.tidewell.tideq.raft;

import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encodable;
import com.tidewell.tideq.base.Encoder;

/** The place in the log that a checkpoint or a snapshot shows, and who the members were there. */
record Point(long index, long term, long timeMillis, Membership membership) implements Encodable {
  @Override
  public void encode(Encoder out) {
    out.number(index).number(term).number(timeMillis).value(membership);
  }

  static Point decode(Decoder in) {
    return new Point(in.number(), in.number(), in.number(), Membership.decode(in));
  }
}
