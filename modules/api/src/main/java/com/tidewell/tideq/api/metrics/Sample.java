package com.tidewell.tideq.api.metrics;

import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encodable;
import com.tidewell.tideq.base.Encoder;

/**
 * A queue in one period of its past.
 *
 * @param sent like the next two, while the period was observed
 * @param visible like the rest, the highest of the period's readings, which are a minute apart
 */
public record Sample(
    Period period,
    long sent,
    long received,
    long deleted,
    long visible,
    long inFlight,
    long delayed,
    long oldestAgeSeconds)
    implements Encodable {
  /** With another part of the same queue, whose counts are taken at their rates. */
  public Sample plus(Sample other) {
    double scale = (double) period.observedMillis() / other.period.observedMillis();
    return new Sample(
        period,
        sent + Math.round(other.sent * scale),
        received + Math.round(other.received * scale),
        deleted + Math.round(other.deleted * scale),
        visible + other.visible,
        inFlight + other.inFlight,
        delayed + other.delayed,
        Math.max(oldestAgeSeconds, other.oldestAgeSeconds));
  }

  @Override
  public void encode(Encoder out) {
    out.value(period).number(sent).number(received).number(deleted);
    out.number(visible).number(inFlight).number(delayed).number(oldestAgeSeconds);
  }

  public static Sample decode(Decoder in) {
    return new Sample(
        Period.decode(in),
        in.number(),
        in.number(),
        in.number(),
        in.number(),
        in.number(),
        in.number(),
        in.number());
  }
}
