package com.tidewell.tideq.cluster.placement;

import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encodable;
import com.tidewell.tideq.base.Encoder;

/**
 * How heavy a shard is, in percent of the average shard. Shares, unlike rates, stay the same when
 * all traffic rises and falls together.
 */
public record Weight(int traffic, int bytes) implements Encodable {
  /** That of a shard which has never been weighed. */
  public static final Weight AVERAGE = new Weight(100, 100);

  static final Weight NONE = new Weight(0, 0);

  Weight plus(Weight other) {
    return new Weight(traffic + other.traffic, bytes + other.bytes);
  }

  Weight minus(Weight other) {
    return new Weight(traffic - other.traffic, bytes - other.bytes);
  }

  @Override
  public void encode(Encoder out) {
    out.number(traffic).number(bytes);
  }

  public static Weight decode(Decoder in) {
    return new Weight(in.smallNumber(), in.smallNumber());
  }
}
