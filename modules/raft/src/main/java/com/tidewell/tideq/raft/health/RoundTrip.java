package com.tidewell.tideq.raft.health;

import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encodable;
import com.tidewell.tideq.base.Encoder;
import java.util.Arrays;

/** What a third of the recent round trips took at least, and what a sixth did. */
public record RoundTrip(long lowMicros, long highMicros) implements Encodable {
  public static final RoundTrip NONE = new RoundTrip(0, 0);

  static RoundTrip of(long[] samplesMicros) {
    long[] sorted = samplesMicros.clone();
    Arrays.sort(sorted);
    return new RoundTrip(sorted[sorted.length * 2 / 3], sorted[sorted.length * 5 / 6]);
  }

  RoundTrip min(RoundTrip other) {
    return new RoundTrip(
        Math.min(lowMicros, other.lowMicros), Math.min(highMicros, other.highMicros));
  }

  RoundTrip max(RoundTrip other) {
    return new RoundTrip(
        Math.max(lowMicros, other.lowMicros), Math.max(highMicros, other.highMicros));
  }

  @Override
  public void encode(Encoder out) {
    out.number(lowMicros).number(highMicros);
  }

  static RoundTrip decode(Decoder in) {
    return new RoundTrip(in.number(), in.number());
  }
}
