package com.tidewell.tideq.api.metrics;

import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encodable;
import com.tidewell.tideq.base.Encoder;

/**
 * A stretch of the time of day, which is for display only.
 *
 * @param observedMillis for how much of it a leader was counting; at least 1
 */
public record Period(long startMillis, long endMillis, long observedMillis) implements Encodable {
  /** Negative if the two lie apart. */
  public long overlapMillis(Period other) {
    return Math.min(endMillis, other.endMillis) - Math.max(startMillis, other.startMillis);
  }

  public boolean contains(Period other) {
    return startMillis <= other.startMillis && other.endMillis <= endMillis;
  }

  /** From its start to the end of a later one. */
  public Period through(Period later) {
    return new Period(startMillis, later.endMillis, observedMillis + later.observedMillis);
  }

  @Override
  public void encode(Encoder out) {
    out.signed(startMillis).signed(endMillis).number(observedMillis);
  }

  public static Period decode(Decoder in) {
    return new Period(in.signed(), in.signed(), in.number());
  }
}
