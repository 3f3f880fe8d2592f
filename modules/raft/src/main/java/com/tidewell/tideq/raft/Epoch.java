package com.tidewell.tideq.raft;

import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encodable;
import com.tidewell.tideq.base.Encoder;
import com.tidewell.tideq.base.Loop;

/**
 * Begins a stretch of a group's log whose leader could not be sure that it knows the whole past.
 * After every node has stopped, the disks may be a backup's, and the group may have given out
 * numbers that none of them remembers. So each counter whose values leave the cluster skips ahead.
 *
 * <p>Only the time of day tells two restores of one backup apart, and puts them in order. Where it
 * is no use, chance keeps them apart.
 *
 * <p>Any other leader is unsure only of what earlier ones have left uncommitted, and {@linkplain
 * #skipping skips} that much.
 */
public record Epoch(long wallMillis, long random) implements Encodable {
  /** The start of 2025. */
  private static final long ORIGIN_MILLIS = 1_735_689_600_000L;

  /** Enough for 69 years. */
  private static final int CLOCK_BITS = 41;

  /** A random skip takes up to 4.6 hours' worth of numbers, so that the clock soon leads again. */
  private static final int SKIP_BITS = 24;

  public static Epoch beginningNow(Loop loop) {
    return new Epoch(loop.wallMillis(), loop.random().nextLong());
  }

  /** One that has no time of day, and moves each counter on by just that many numbers. */
  public static Epoch skipping(long numbers) {
    return new Epoch(0, numbers - 1);
  }

  /**
   * Where a counter goes on, which is above where it stands.
   *
   * @param bitsPerMilli the counter must rise by less than 2 to this power in a millisecond, on
   *     average. It needs 42 bits more than that.
   */
  public long skipFrom(long current, int bitsPerMilli) {
    long millis = Math.clamp(wallMillis - ORIGIN_MILLIS, 0, 1L << CLOCK_BITS);
    long byClock = millis << bitsPerMilli;
    return byClock > current
        ? byClock + randomBits(bitsPerMilli)
        : current + 1 + randomBits(bitsPerMilli + SKIP_BITS);
  }

  private long randomBits(int count) {
    return random & ((1L << count) - 1);
  }

  @Override
  public void encode(Encoder out) {
    out.fixed64(wallMillis).fixed64(random);
  }

  public static Epoch decode(Decoder in) {
    return new Epoch(in.fixed64(), in.fixed64());
  }
}
