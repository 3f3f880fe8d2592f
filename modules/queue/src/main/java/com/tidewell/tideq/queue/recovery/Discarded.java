package com.tidewell.tideq.queue.recovery;

import com.google.common.collect.Comparators;
import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encodable;
import com.tidewell.tideq.base.Encoder;

/** How many lost messages were surely deleted, and whether that was all. */
public record Discarded(long messages, Ending ending) implements Encodable {
  /** From best to worst. */
  public enum Ending {
    FINISHED,
    /** Some may be left, but the count is exact, so another attempt can add to it. */
    INTERRUPTED,
    /** More may have been deleted. */
    IN_DOUBT
  }

  public static final Discarded NONE = new Discarded(0, Ending.FINISHED);
  public static final Discarded INTERRUPTED = new Discarded(0, Ending.INTERRUPTED);
  public static final Discarded IN_DOUBT = new Discarded(0, Ending.IN_DOUBT);

  public Discarded plus(Discarded other) {
    return new Discarded(messages + other.messages, Comparators.max(ending, other.ending));
  }

  /** To 0.2.0, which knows no interruption, that reads as a doubt. */
  @Override
  public void encode(Encoder out) {
    switch (ending) {
      case FINISHED -> out.number(messages).bool(true);
      case INTERRUPTED -> out.number(messages + 1).bool(false);
      case IN_DOUBT -> out.number(0).bool(false);
    }
  }

  public static Discarded decode(Decoder in) {
    long number = in.number();
    if (in.bool()) return new Discarded(number, Ending.FINISHED);
    return number == 0 ? IN_DOUBT : new Discarded(number - 1, Ending.INTERRUPTED);
  }
}
