package com.tidewell.tideq.raft.recovery;

import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encodable;
import com.tidewell.tideq.base.Encoder;

/** One run of a node, and an address that its log was synced to in that run. */
record Sighting(long boot, long address) implements Encodable {
  @Override
  public void encode(Encoder out) {
    out.fixed64(boot).number(address);
  }

  static Sighting decode(Decoder in) {
    return new Sighting(in.fixed64(), in.number());
  }
}
