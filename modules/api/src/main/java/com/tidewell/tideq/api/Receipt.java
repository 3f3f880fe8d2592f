package com.tidewell.tideq.api;

import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encodable;
import com.tidewell.tideq.base.Encoder;

/** Names one delivery of a message: the revision at which it was claimed. */
public record Receipt(long sequence, long claim) implements Encodable {
  @Override
  public void encode(Encoder out) {
    out.number(sequence).number(claim);
  }

  public static Receipt decode(Decoder in) {
    return new Receipt(in.number(), in.number());
  }
}
