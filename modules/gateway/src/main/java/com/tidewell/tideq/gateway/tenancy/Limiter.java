package com.tidewell.tideq.gateway.tenancy;

import java.util.Arrays;

/**
 * Decides how many calls one loop may have under way, from how long they take.
 *
 * <p>There is no limit until the median call has queued for half a second on end. From then on the
 * limit follows the delay, so that queues form at the {@link Gate}, where tenants take turns, and
 * not in the loops, links and logs that all of them share. A delay that even the least limit does
 * not shorten is no queue, but a slow disk or a long link, and becomes the new floor.
 */
final class Limiter {
  static final long ROUND_MILLIS = 100;

  private static final int UNLIMITED = Integer.MAX_VALUE / 4;
  private static final int LEAST = 8;

  /** Delays beyond twice the floor: the one that shows saturation, and the one then aimed for. */
  private static final int SATURATED_MILLIS = 25;

  private static final int TARGET_MILLIS = Integer.getInteger("tideq.target", 4);

  /** Longer than a pause for garbage collection, or the burst after a failover. */
  private static final int SLOW_ROUNDS = 5;

  private static final long PROBE_MILLIS = 500;
  private static final long CALM_MILLIS = 2_000;
  private static final double MOST_CUT = 0.7;
  private static final double MOST_GROWTH = 2;
  private static final double FLOOR_FALL = 0.25;

  /** So that a floor which noise has raised is tried again. It halves in 14 seconds. */
  private static final double FLOOR_DECAY = 0.995;

  private final int[] samplesByMillis = new int[1024];
  private int samples;

  private long roundEndMillis = Long.MIN_VALUE;

  /**
   * Only calls of this generation and the last count, or those held for a dead shard would fill the
   * limit. A generation ends with its round, or once a limit's worth of calls have begun in it.
   */
  private long generation;

  private int begunNow;
  private int busyNow;
  private int busyBefore;

  private int limit = UNLIMITED;
  private double floorMillis;
  private int slowRounds;
  private long limitedGeneration;
  private long waitedMillis;

  /** Since when the limit has been at its least, with no older backlog to explain a delay. */
  private long probingMillis;

  private double probedFloorMillis;

  /** Whether the calls under way weigh less than that many times the limit. */
  boolean hasRoom(int times) {
    return busyNow + busyBefore < times * limit;
  }

  void began(Pass pass) {
    if (begunNow >= limit) nextGeneration();
    pass.generation = generation;
    begunNow += pass.weight;
    busyNow += pass.weight;
  }

  void released(Pass pass) {
    if (pass.generation == generation) busyNow -= pass.weight;
    if (pass.generation == generation - 1) busyBefore -= pass.weight;
  }

  void sample(Pass pass, long nowMillis) {
    if (limit != UNLIMITED && pass.generation < limitedGeneration) {
      restartProbe(nowMillis);
    } else {
      samplesByMillis[Math.clamp(nowMillis - pass.sinceMillis, 0, samplesByMillis.length - 1)]++;
      samples++;
    }
  }

  void someoneWaits(long nowMillis) {
    waitedMillis = nowMillis;
  }

  /** Ends the round if its time is up. */
  void advance(long nowMillis) {
    if (nowMillis < roundEndMillis) return;
    nextGeneration();
    if (nowMillis - waitedMillis > CALM_MILLIS) limit = UNLIMITED;
    if (samples > 0) {
      double delayMillis = medianMillis();
      if (delayMillis < floorMillis) floorMillis -= FLOOR_FALL * (floorMillis - delayMillis);
      if (limit == UNLIMITED) {
        watch(delayMillis, nowMillis);
      } else {
        steer(delayMillis, nowMillis);
      }
      Arrays.fill(samplesByMillis, 0);
      samples = 0;
    }
    roundEndMillis = nowMillis + ROUND_MILLIS;
  }

  private void nextGeneration() {
    generation++;
    busyBefore = busyNow;
    busyNow = 0;
    begunNow = 0;
  }

  private void watch(double delayMillis, long nowMillis) {
    slowRounds = delayMillis > 2 * floorMillis + SATURATED_MILLIS ? slowRounds + 1 : 0;
    if (slowRounds < SLOW_ROUNDS) return;
    // Little's law: as many calls as today's rate needs at the delay that is aimed for.
    limit = Math.max(LEAST, (int) (samples * targetMillis() / ROUND_MILLIS));
    slowRounds = 0;
    limitedGeneration = generation;
    waitedMillis = nowMillis;
    restartProbe(nowMillis);
  }

  private void steer(double delayMillis, long nowMillis) {
    double factor = Math.clamp(targetMillis() / delayMillis, MOST_CUT, MOST_GROWTH);
    boolean binds = waitedMillis >= roundEndMillis - ROUND_MILLIS;
    if (factor < 1 || binds) limit = Math.clamp(Math.round(limit * factor), LEAST, UNLIMITED);
    floorMillis *= FLOOR_DECAY;
    probedFloorMillis = Math.min(probedFloorMillis, delayMillis);
    if (limit > LEAST || factor >= 1) {
      restartProbe(nowMillis);
    } else if (nowMillis - probingMillis >= PROBE_MILLIS) {
      floorMillis = probedFloorMillis;
      restartProbe(nowMillis);
    }
  }

  private void restartProbe(long nowMillis) {
    probingMillis = nowMillis;
    probedFloorMillis = Double.MAX_VALUE;
  }

  private double targetMillis() {
    return 2 * floorMillis + TARGET_MILLIS;
  }

  private double medianMillis() {
    double left = samples / 2.0;
    int millis = 0;
    while (samplesByMillis[millis] < left) left -= samplesByMillis[millis++];
    return millis + left / samplesByMillis[millis];
  }
}
