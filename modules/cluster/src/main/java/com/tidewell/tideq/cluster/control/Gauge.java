package com.tidewell.tideq.cluster.control;

/**
 * Turns noisy samples of one weight into a value that seldom changes. It follows a change only once
 * every sample has shown it for a while, and waits twice as long each time that it had to turn
 * back.
 */
final class Gauge {
  static final int LEAST_PATIENCE = 4;
  private static final int MOST_PATIENCE = 1_024;

  /** After this many times its patience without a change, the patience is halved. */
  private static final int FORGIVE_AFTER = 16;

  /** A sample within this many percent of the value, or this many points, agrees with it. */
  private static final int BAND_PERCENT = 10;

  private static final int LEAST_BAND = 5;

  /** A node whose leads are off by half a shard each is soon overloaded. */
  private static final int LARGE_DIFFERENCE = 50;

  /** In samples, as are {@code streak} and {@code unchanged}. */
  private int patience = LEAST_PATIENCE;

  private int streak;
  private int unchanged;

  /** The sign of the streak, and that of the last change. */
  private int side;

  private int lastSide;

  /** Without the streak's first sample, which may span the change. */
  private long sum;

  /** The streak's samples, of which those that differ by much count as several. */
  private int evidence;

  /** What the value should be after this sample. */
  int next(int value, int sample) {
    int band = Math.max(LEAST_BAND, value * BAND_PERCENT / 100);
    int sampleSide = Math.abs(sample - value) <= band ? 0 : Integer.signum(sample - value);
    if (sampleSide == 0 || sampleSide != side) {
      side = sampleSide;
      streak = 1;
      sum = 0;
      evidence = 0;
    } else {
      streak++;
      sum += sample;
    }
    if (sampleSide != 0)
      evidence += 1 + Math.abs(sample - value) / Math.max(2 * band, LARGE_DIFFERENCE);
    if (streak >= LEAST_PATIENCE && evidence >= patience) return follow();

    if (++unchanged >= FORGIVE_AFTER * patience) {
      patience = Math.max(LEAST_PATIENCE, patience / 2);
      unchanged = 0;
    }
    return value;
  }

  private int follow() {
    if (side == -lastSide) patience = Math.min(MOST_PATIENCE, 2 * patience);
    lastSide = side;
    side = 0;
    unchanged = 0;
    return (int) (sum / (streak - 1));
  }
}
