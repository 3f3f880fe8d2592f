package com.tidewell.tideq.raft.health;

import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encodable;
import com.tidewell.tideq.base.Encoder;

/**
 * How long work has waited on a node in the last second: for a loop, and for the disk. Each is a
 * range, from the lower quartile of its samples to the upper.
 *
 * @param link the round trip to its quickest peer, by the {@link LatencyProbes}. It is not encoded.
 * @param busy whether its loops have been near their limit in that time
 * @param starved whether they are late for want of a processor, as when it is throttled
 */
public record Delays(
    long loopLowMicros,
    long loopHighMicros,
    long diskLowMicros,
    long diskHighMicros,
    RoundTrip link,
    boolean busy,
    boolean starved)
    implements Encodable {
  public static final Delays NONE = new Delays(0, 0, 0, 0, RoundTrip.NONE, false, false);

  /** Differences below these are noise, or cost a call less than moving its leader would. */
  private static final long LOOP_MARGIN_MICROS = 10_000;

  private static final long DISK_MARGIN_MICROS = 4_000;

  private static final long LINK_MARGIN_MICROS = 10_000;

  /** Loops that are later than this have no time for more leads. */
  private static final long CALM_MICROS = 3_000;

  /**
   * Whether this node is mostly several times slower than the other mostly is, and overload does
   * not explain it. That makes all nodes busy, but the queue stands at one, and would follow its
   * leads to the next.
   */
  public boolean isFarAbove(Delays other) {
    return other.loopHighMicros <= CALM_MICROS
        && (((starved || !other.busy) && loopExceeds(loopLowMicros, 4, other))
            || diskExceeds(diskLowMicros, 4, other)
            || linkExceeds(link.lowMicros(), 3, other));
  }

  /** The same, but for its links, which its own leads may have filled. */
  public boolean isFaultyBeside(Delays other) {
    return withLink(RoundTrip.NONE).isFarAbove(other);
  }

  /** Whether it is its links, and nothing else, that make it far slower than the other. */
  boolean isFarAboveByItsLinks(Delays other) {
    return isFarAbove(other) && !isFaultyBeside(other);
  }

  /** Whether this node's round trips are mostly twice as long as those of one that is on time. */
  boolean isCongestedBeside(Delays other) {
    return other.loopHighMicros <= CALM_MICROS
        && link.lowMicros() > 2 * other.link.lowMicros() + LINK_MARGIN_MICROS;
  }

  /** Whether this node's round trips are mostly half as long again as the other's. */
  boolean lagsBeside(Delays other) {
    return other.loopHighMicros <= CALM_MICROS
        && link.lowMicros() > 3 * other.link.lowMicros() / 2 + LINK_MARGIN_MICROS / 2;
  }

  /** Whether the other's round trips are now about as long as this node's were. */
  boolean hasPassedItsLinksTroubleTo(Delays other) {
    return 2 * other.link.lowMicros() > link.lowMicros();
  }

  /** Whether its loops or its disk have any delay worth telling. */
  public boolean isLate() {
    return loopHighMicros > 0 || diskHighMicros > 0;
  }

  /** Whether this node is often twice as slow as the other. */
  public boolean isAbove(Delays other) {
    return loopExceeds(loopHighMicros, 2, other) || isAboveButForItsLoops(other);
  }

  /** The same, of its disk or its links. */
  public boolean isAboveButForItsLoops(Delays other) {
    return diskExceeds(diskHighMicros, 2, other) || linkExceeds(link.highMicros(), 2, other);
  }

  /** As if its loops were late only now and then, unless they are denied their processor. */
  Delays excusingItsWork() {
    if (starved || !busy) return this;
    return new Delays(0, loopHighMicros, diskLowMicros, diskHighMicros, link, true, false);
  }

  public Delays withLink(RoundTrip measured) {
    return new Delays(
        loopLowMicros, loopHighMicros, diskLowMicros, diskHighMicros, measured, busy, starved);
  }

  /**
   * A node is as quick as its quickest loop, since a hot shard slows its own wherever it is led.
   * But no shard is to blame for a loop that is starved.
   */
  Delays merge(Delays other) {
    var slower = loopLowMicros < other.loopLowMicros ? other : this;
    if (slower.starved) return slower;
    return new Delays(
        Math.min(loopLowMicros, other.loopLowMicros),
        Math.min(loopHighMicros, other.loopHighMicros),
        Math.min(diskLowMicros, other.diskLowMicros),
        Math.min(diskHighMicros, other.diskHighMicros),
        link,
        busy && other.busy,
        starved && other.starved);
  }

  private static boolean loopExceeds(long micros, int factor, Delays other) {
    return micros > factor * other.loopHighMicros + LOOP_MARGIN_MICROS;
  }

  /**
   * A record also waits for the end of its turn, which is not the disk's doing. And a commit waits
   * for a round trip anyway.
   */
  private boolean diskExceeds(long micros, int factor, Delays other) {
    return micros - 2 * loopHighMicros
        > factor * other.diskHighMicros + other.link.highMicros() + DISK_MARGIN_MICROS;
  }

  private static boolean linkExceeds(long micros, int factor, Delays other) {
    return micros > factor * other.link.highMicros() + LINK_MARGIN_MICROS;
  }

  @Override
  public void encode(Encoder out) {
    out.number(loopLowMicros)
        .number(loopHighMicros)
        .number(diskLowMicros)
        .number(diskHighMicros)
        .bool(busy)
        .bool(starved);
  }

  public static Delays decode(Decoder in) {
    return new Delays(
        in.number(), in.number(), in.number(), in.number(), RoundTrip.NONE, in.bool(), in.bool());
  }

  @Override
  public String toString() {
    return "%sloops %d to %d ms late, syncs %d to %d ms, round trips %d to %d ms"
        .formatted(
            starved ? "short of processor time, " : busy ? "busy, " : "",
            loopLowMicros / 1000,
            loopHighMicros / 1000,
            diskLowMicros / 1000,
            diskHighMicros / 1000,
            link.lowMicros() / 1000,
            link.highMicros() / 1000);
  }
}
