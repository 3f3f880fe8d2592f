package com.tidewell.tideq.api;

import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encodable;
import com.tidewell.tideq.base.Encoder;
import org.jspecify.annotations.Nullable;

/** The settings that a queue's shards enforce. */
public record Rules(
    boolean fifo, int retentionSeconds, int maxInFlight, @Nullable DeadLetter deadLetter)
    implements Encodable {
  /** A message is delivered {@code maxReceiveCount} times; the next receive moves it. */
  public record DeadLetter(Part target, int maxReceiveCount) {}

  @Override
  public void encode(Encoder out) {
    out.bool(fifo).number(retentionSeconds).number(maxInFlight).bool(deadLetter != null);
    if (deadLetter != null) out.value(deadLetter.target).number(deadLetter.maxReceiveCount);
  }

  public static Rules decode(Decoder in) {
    return new Rules(
        in.bool(),
        in.smallNumber(),
        in.smallNumber(),
        in.bool() ? new DeadLetter(Part.decode(in), in.smallNumber()) : null);
  }
}
