package com.tidewell.tideq.raft.recovery;

import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encodable;
import com.tidewell.tideq.base.Encoder;
import java.util.List;

/** The sender's run and loss mark, and what it has seen of the receiver's runs. */
record Greeting(long boot, long lossMark, List<Sighting> seen, List<Rebuild> rebuilds)
    implements Encodable {
  @Override
  public void encode(Encoder out) {
    out.fixed64(boot).fixed64(lossMark).list(seen).list(rebuilds);
  }

  static Greeting decode(Bytes bytes) {
    var in = new Decoder(bytes);
    return new Greeting(
        in.fixed64(), in.fixed64(), in.list(Sighting::decode), in.list(Rebuild::decode));
  }
}
