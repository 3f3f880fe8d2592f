package com.tidewell.tideq.raft;

import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encodable;
import com.tidewell.tideq.base.Encoder;

/**
 * How long work has waited on a node in the last second: for a loop, and for the disk. Each is a
 * range, from the lower quartile of its samples to the upper.
 */
record Delays(long loopLowMicros, long loopHighMicros, long diskLowMicros, long diskHighMicros)
    implements Encodable {
  static final Delays NONE = new Delays(0, 0, 0, 0);

  /** Differences below these are noise, or cost a call less than moving its leader would. */
  private static final long LOOP_MARGIN_MICROS = 10_000;

  private static final long DISK_MARGIN_MICROS = 4_000;

  private static final long CALM_MICROS = 3_000;

  /**
   * Whether this node is mostly several times slower than the other mostly is. When load slows all
   * nodes, their upper quartiles rise long before any lower one, so none looks slow.
   */
  boolean isFarAbove(Delays other) {
    return exceeds(loopLowMicros, diskLowMicros, 4, other);
  }

  /** Whether this node is often twice as slow as the other. */
  boolean isAbove(Delays other) {
    return exceeds(loopHighMicros, diskHighMicros, 2, other);
  }

  /** Whether its loops have time to spare. */
  boolean isCalm() {
    return loopHighMicros <= CALM_MICROS;
  }

  Delays min(Delays other) {
    return new Delays(
        Math.min(loopLowMicros, other.loopLowMicros),
        Math.min(loopHighMicros, other.loopHighMicros),
        Math.min(diskLowMicros, other.diskLowMicros),
        Math.min(diskHighMicros, other.diskHighMicros));
  }

  /**
   * A record also waits for the end of its turn, and for the next, which is not the disk's doing.
   */
  private boolean exceeds(long loopMicros, long diskMicros, int factor, Delays other) {
    return loopMicros > factor * other.loopHighMicros + LOOP_MARGIN_MICROS
        || diskMicros - 2 * loopHighMicros > factor * other.diskHighMicros + DISK_MARGIN_MICROS;
  }

  @Override
  public void encode(Encoder out) {
    out.number(loopLowMicros).number(loopHighMicros).number(diskLowMicros).number(diskHighMicros);
  }

  static Delays decode(Decoder in) {
    return new Delays(in.number(), in.number(), in.number(), in.number());
  }

  @Override
  public String toString() {
    return "loops %d to %d ms late, syncs %d to %d ms"
        .formatted(
            loopLowMicros / 1000,
            loopHighMicros / 1000,
            diskLowMicros / 1000,
            diskHighMicros / 1000);
  }
}
