package com.tidewell.tideq.cluster.catalog;

import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encodable;
import com.tidewell.tideq.base.Encoder;

/**
 * One key's part in a write. A {@link Table} makes these.
 *
 * @param value empty to remove the key
 */
public record Edit(Bytes key, Bytes value) implements Encodable {
  @Override
  public void encode(Encoder out) {
    out.bytes(key).bytes(value);
  }

  static Edit decode(Decoder in) {
    return new Edit(in.bytes().compact(), in.bytes().compact());
  }
}
