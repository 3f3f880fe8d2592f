package com.tidewell.tideq.backup.archive;

import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encodable;
import com.tidewell.tideq.base.Encoder;
import java.util.List;

/**
 * Who began a chain, and after which. A chain of 0.4.0 says only who, and that release reads no
 * more.
 *
 * @param site some addresses of the cluster
 * @param previous the cluster's chain before it in that store, or empty
 * @param afterMillis the latest time of any cut that the cluster had there by then, or -1. Cuts up
 *     to it came before this chain's, whatever their clocks said.
 */
record Beginning(List<String> site, String previous, long afterMillis) implements Encodable {
  static Beginning first(List<String> site) {
    return new Beginning(site, "", -1);
  }

  @Override
  public void encode(Encoder out) {
    out.list(site, Encoder::text).text(previous).signed(afterMillis);
  }

  static Beginning decode(Decoder in) {
    var site = in.list(Decoder::text);
    return in.remaining() == 0 ? first(site) : new Beginning(site, in.text(), in.signed());
  }
}
