package com.tidewell.tideq.cluster.routing;

import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encodable;
import com.tidewell.tideq.base.Encoder;

/**
 * The router that a shard's answer goes to.
 *
 * @param via 0, or the node that passes messages on in both directions
 */
record Caller(int node, int lane, int via) implements Encodable {
  @Override
  public void encode(Encoder out) {
    out.number(node).number(lane).number(via);
  }

  static Caller decode(Decoder in) {
    return new Caller(in.smallNumber(), in.smallNumber(), in.smallNumber());
  }
}
