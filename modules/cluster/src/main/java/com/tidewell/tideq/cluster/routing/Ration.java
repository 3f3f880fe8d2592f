package com.tidewell.tideq.cluster.routing;

import com.tidewell.tideq.base.Loop;

/**
 * How many calls, by weight, one turn of a loop may start.
 *
 * <p>There is no limit until turns have been large, and longer than the loop lingers, for a whole
 * interval, so a burst waits for nothing. Then the ration is steered by how long a turn takes,
 * which is what every call waits at each hop, until no call has been left waiting for a second.
 *
 * <p>Long turns spread their packets and syncs over more calls. So they are kept short only for a
 * quiet tenant beside a flood. journal/admission.md has the figures.
 */
final class Ration {
  /** A backlog that more tenants share is everybody's load, and no flood. */
  static final int FEW_TENANTS = 8;

  private static final long INTERVAL_MILLIS = 250;
  private static final int LARGE_TURN = 32;

  /** For when other work makes turns long, which a smaller ration would not change. */
  private static final int LEAST = 8;

  private static final int MOST = 1_024;
  private static final double SHORT_TURN_MILLIS = 1.1;
  private static final int LONG_TURN_MILLIS = 15;

  /** A longer turn counts for no more. */
  private static final int PAUSE_MILLIS = 30;

  private static final int STEERING_MILLIS = 40;

  /** For how long a ration is kept unused, and a quiet tenant is taken to be there still. */
  private static final long MEMORY_MILLIS = 1_000;

  /** A flood has more than this many times the calls of all other tenants. */
  private static final int FLOOD_RATIO = 2;

  private double weight = Double.POSITIVE_INFINITY;
  private long usedMillis = LeaderCache.NEVER;
  private long quietMillis = LeaderCache.NEVER;

  /** By how far the recent calls that speak for a flood outweigh the others. */
  private int floodLead;

  /** An interval begins with its first turn, or one burst after a lull would fill it. */
  private long intervalMillis;

  private long intervalWeight;
  private int intervalTurns;

  boolean allowsMoreThan(int spent) {
    return spent < weight;
  }

  /** Takes a turn that has started any calls. See {@link Loop#lingerMicros}. */
  void endTurn(int spent, int lingerMicros, long now) {
    intervalWeight += spent;
    if (intervalTurns++ == 0) intervalMillis = now;
    if (now - intervalMillis < INTERVAL_MILLIS) return;
    if (now - usedMillis > MEMORY_MILLIS) {
      boolean areLarge = intervalWeight / intervalTurns > LARGE_TURN;
      // Turns that the loop spaces out on purpose are large with time to spare.
      boolean overrun = 1_000 * (now - intervalMillis) / intervalTurns > 3 * lingerMicros / 2;
      weight = areLarge && overrun ? LARGE_TURN : Double.POSITIVE_INFINITY;
    }
    intervalWeight = 0;
    intervalTurns = 0;
  }

  void noteQuietTenant(long now) {
    quietMillis = now;
  }

  void noteCall(boolean isOfFewTenantsBacklog) {
    floodLead = Math.clamp(floodLead + (isOfFewTenantsBacklog ? 1L : -FLOOD_RATIO), -MOST, MOST);
  }

  /** Whether a quiet tenant is calling beside a flood. */
  private boolean shields(long now) {
    return floodLead > 0 && now - quietMillis < MEMORY_MILLIS;
  }

  /**
   * Takes a turn that began with calls waiting. It counts by its length, as it does for the calls
   * that meet it: commits come in waves, whose long turns hide among many short ones.
   */
  void steer(long tookMillis, long now) {
    double millis = (double) Math.min(tookMillis, PAUSE_MILLIS);
    double error = 1 - millis / (shields(now) ? SHORT_TURN_MILLIS : LONG_TURN_MILLIS);
    weight = Math.clamp(weight * StrictMath.exp(error * millis / STEERING_MILLIS), LEAST, MOST);
    usedMillis = now;
  }
}
