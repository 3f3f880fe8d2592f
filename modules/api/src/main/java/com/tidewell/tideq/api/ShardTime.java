package com.tidewell.tideq.api;

import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encodable;
import com.tidewell.tideq.base.Encoder;

/** A moment on each of a shard's two log clocks. */
public record ShardTime(long streamMillis, long stateMillis) implements Encodable {
  @Override
  public void encode(Encoder out) {
    out.number(streamMillis).number(stateMillis);
  }

  public static ShardTime decode(Decoder in) {
    return new ShardTime(in.number(), in.number());
  }
}
