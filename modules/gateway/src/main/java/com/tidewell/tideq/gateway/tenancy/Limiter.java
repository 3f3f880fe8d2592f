package com.tidewell.tideq.gateway.tenancy;

import java.util.Arrays;

/**
 * Decides how many calls one loop may have under way, from how long they take.
 *
 * <p>There is no limit until the median call has queued for half a second on end. From then on the
 * limit is what the cluster serves within its usual delay, plus a few calls, so that queues form at
 * the {@link Gate}, where tenants take turns, and not in the loops, links and logs that all share.
 * This is FAST TCP's rule. Every loop keeps the same few calls queued, so loops that feed the same
 * shards settle on equal shares without a word between them.
 */
final class Limiter {
  static final long ROUND_MILLIS = 100;

  private static final int UNLIMITED = Integer.MAX_VALUE / 4;

  /**
   * The calls to keep queued: enough for good batches, or few enough that bystanders hardly notice.
   */
  private static final int QUEUED_FOR_GOODPUT = 96;

  private static final int QUEUED_FOR_BYSTANDERS = 8;

  /** A delay this far beyond twice the floor shows saturation. */
  private static final int SATURATED_MILLIS = 25;

  /** Longer than a pause for garbage collection. */
  private static final int SLOW_ROUNDS = 5;

  private static final long PROBE_MILLIS = 600;
  private static final long TIGHTEN_MILLIS = 200;

  /** Fewer are kept for the next round: they could all be from the fast shards by chance. */
  private static final int LEAST_PROBE_SAMPLES = 8;

  private static final long CALM_MILLIS = 2_000;

  /** So that the limit opens quickly while the delay is at the floor. */
  private static final double HEADROOM = 1.25;

  /** How much of the way to a lower delay, and to a higher one, the floor goes in a round. */
  private static final double FAST = 0.25;

  private static final double SLOWLY = 0.01;
  private static final int BACK_OFF = 6;
  private static final double LEAST_SINKING = 0.0001;

  /** A guess, for a node that starts under a flood. */
  private static final double FIRST_FLOOR_MILLIS = 2;

  private final int[] samplesByMillis = new int[1024];
  private int samples;
  private long roundEndMillis = Long.MIN_VALUE;

  /**
   * Only calls of this generation and the last count, or those held for a dead shard would fill the
   * limit. A generation ends once a limit's worth of calls have begun in it, or after a whole
   * round.
   */
  private long generation;

  private long roundsGeneration;
  private int begunNow;
  private int busyNow;
  private int busyBefore;

  private int limit = UNLIMITED;
  private int queued = QUEUED_FOR_GOODPUT;
  private int slowRounds;
  private long limitedGeneration;
  private long waitedMillis;

  /** The delay that is not due to queueing. */
  private double floorMillis = FIRST_FLOOR_MILLIS;

  /**
   * How fast a raised floor sinks. Each probe that finds no queue puts the next one further off.
   */
  private double sinking = FAST;

  private long calmRounds;

  /** The same, but moving slowly: a probe does not raise it. */
  private double usualMillis = FIRST_FLOOR_MILLIS;

  /** Since when calls have been slow under the limit, and the least delay in that time. */
  private long probingMillis;

  private double probedMillis;

  private boolean probing;

  /** Whether the calls under way weigh less than that many times the limit. */
  boolean hasRoom(int times) {
    return busyNow + busyBefore < times * limit;
  }

  /** Whether so much can be under way only if some of it is stuck. */
  boolean isBeyond(int weight) {
    return weight > 2 * limit;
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

  /** The backlog from before the limit says nothing about the limit. */
  void sample(Pass pass, long nowMillis) {
    if (limit != UNLIMITED && pass.generation < limitedGeneration) {
      restartProbe(nowMillis, true);
    } else {
      samplesByMillis[Math.clamp(nowMillis - pass.sinceMillis, 0, samplesByMillis.length - 1)]++;
      samples++;
    }
  }

  void someoneWaits(long nowMillis) {
    waitedMillis = nowMillis;
  }

  /** Whether to give up some of a flooder's goodput for the latency of the tenants beside it. */
  void shieldBystanders(boolean shield) {
    queued = shield ? QUEUED_FOR_BYSTANDERS : QUEUED_FOR_GOODPUT;
  }

  /** Whether the limit has yet to shorten the delay. Until it has, saturation is only a guess. */
  boolean isProbing() {
    return limit == UNLIMITED || probing;
  }

  /** Ends the round if its time is up. */
  void advance(long nowMillis) {
    if (nowMillis < roundEndMillis) return;
    if (generation == roundsGeneration) nextGeneration();
    roundsGeneration = generation;
    if (nowMillis - waitedMillis > CALM_MILLIS) lift();
    if (samples >= (probing ? LEAST_PROBE_SAMPLES : 1)) {
      double delayMillis = quantileMillis(0.5);
      double upperMillis = quantileMillis(0.75);
      moveFloor(delayMillis, upperMillis);
      if (limit == UNLIMITED) {
        watch(delayMillis, nowMillis);
      } else {
        steer(delayMillis, nowMillis);
        probe(upperMillis, nowMillis);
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

  /** Learns the usual delay, and lets a raised floor sink, which leads to another probe. */
  private void moveFloor(double delayMillis, double upperMillis) {
    if (upperMillis < floorMillis) floorMillis += FAST * (upperMillis - floorMillis);
    if (delayMillis < usualMillis) {
      usualMillis += FAST * (delayMillis - usualMillis);
    } else if (limit == UNLIMITED && !isSlow(delayMillis, usualMillis)) {
      // At most a doubling is believed, or the first moments of a flood would pass for usual.
      usualMillis +=
          Math.max(SLOWLY, 1.0 / (++calmRounds + 10))
              * Math.min(delayMillis - usualMillis, usualMillis);
    }
    if (!isSlow(upperMillis, usualMillis)) sinking = FAST;
    floorMillis = Math.max(usualMillis, floorMillis + sinking * (usualMillis - floorMillis));
  }

  private void watch(double delayMillis, long nowMillis) {
    if (!isSlow(delayMillis, floorMillis)) {
      slowRounds = 0;
    } else if (++slowRounds == SLOW_ROUNDS) {
      slowRounds = 0;
      queued = QUEUED_FOR_GOODPUT;
      limit = (int) (samples * floorMillis / ROUND_MILLIS) + queued;
      limitedGeneration = generation;
      waitedMillis = nowMillis;
      restartProbe(nowMillis, true);
    }
  }

  private void steer(double delayMillis, long nowMillis) {
    int extra =
        probing && nowMillis - probingMillis >= TIGHTEN_MILLIS ? QUEUED_FOR_BYSTANDERS : queued;
    double wanted = limit * Math.min(HEADROOM * floorMillis / delayMillis, HEADROOM) + extra;
    boolean binds = waitedMillis >= roundEndMillis - ROUND_MILLIS;
    if (wanted < limit || binds) limit = (int) Math.min(wanted, UNLIMITED);
  }

  /**
   * A delay that even a small limit does not shorten is no queue, but a slow disk or a long link.
   * It becomes the floor, and the limit goes. The upper quartile decides, because the median
   * flickers when about half the shards are slow.
   */
  private void probe(double upperMillis, long nowMillis) {
    if (!isSlow(upperMillis, floorMillis)) {
      restartProbe(nowMillis, false);
      return;
    }
    probing = true;
    probedMillis = Math.min(probedMillis, upperMillis);
    if (nowMillis - probingMillis >= PROBE_MILLIS) {
      floorMillis = probedMillis;
      sinking = Math.max(LEAST_SINKING, sinking / BACK_OFF);
      lift();
    }
  }

  private void lift() {
    limit = UNLIMITED;
    probing = false;
  }

  private static boolean isSlow(double delayMillis, double baseMillis) {
    return delayMillis > 2 * baseMillis + SATURATED_MILLIS;
  }

  private void restartProbe(long nowMillis, boolean slow) {
    probing = slow;
    probingMillis = nowMillis;
    probedMillis = Double.MAX_VALUE;
  }

  private double quantileMillis(double fraction) {
    double left = samples * fraction;
    int millis = 0;
    while (samplesByMillis[millis] < left) left -= samplesByMillis[millis++];
    return millis + left / samplesByMillis[millis];
  }
}
