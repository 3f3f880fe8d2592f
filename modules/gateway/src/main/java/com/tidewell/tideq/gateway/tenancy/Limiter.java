package com.tidewell.tideq.gateway.tenancy;

import com.tidewell.tideq.base.Loop;

/**
 * Decides how many calls one loop may have under way, from how long they take.
 *
 * <p>There is no limit until the median call has queued for half a second. From then on the limit
 * is what the cluster serves within its usual delay, plus a few calls, so that queues form at the
 * {@link Gate}, where tenants take turns, and not in the loops, links and logs that all share. This
 * is FAST TCP's rule. Every loop keeps the same few calls queued, so loops that feed the same
 * shards settle on equal shares without a word between them.
 */
final class Limiter {
  enum Phase {
    /** No limit. */
    CALM,
    /** The limit has yet to shorten the delay. Until it has, saturation is only a guess. */
    PROBING,
    /** The probe has failed, so the limit doubles until it makes a queue. */
    OPENING,
    SATURATED
  }

  static final long ROUND_MILLIS = 100;
  private static final int UNLIMITED = Integer.MAX_VALUE / 4;

  /** The calls to keep queued: enough for good batches. */
  private static final int QUEUED = 192;

  /**
   * With this many under way, a loop whose own turns are long need not look further for a cause.
   */
  private static final int CROWD = 2 * QUEUED;

  /** A limit that has opened this far without making a queue is of no use. */
  private static final int WIDE_OPEN = 16_384;

  /** Longer than a pause for garbage collection. */
  private static final int SLOW_ROUNDS = 5;

  private static final long PROBE_MILLIS = 600;

  /** Fewer are kept for the next round: they could all be from the fast shards by chance. */
  private static final int LEAST_PROBE_SAMPLES = 8;

  private static final long CALM_MILLIS = 2_000;
  private static final int QUICK_MILLIS = 15;

  /** So that the limit opens quickly while the delay is at the floor. */
  private static final double HEADROOM = 1.25;

  private final Delays samples = new Delays();
  private final Floor floor = new Floor();
  private final Lag lag;
  private long roundEndMillis = Long.MIN_VALUE;

  /** The median of the last round that had samples. */
  private double delayMillis;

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

  private Phase phase = Phase.CALM;
  private int limit = UNLIMITED;
  private int slowRounds;
  private long limitedGeneration;
  private boolean backlogReturning;
  private long waitedMillis;
  private long boundMillis;

  /** Since when calls have been slow under the limit, and the least delay in that time. */
  private long probingMillis;

  private double probedMillis;

  /** Until then a quick round proves nothing: the slow calls may just not be back yet. */
  private long slowCallsDueMillis;

  Limiter(Loop loop) {
    lag = new Lag(loop);
  }

  Phase phase() {
    return phase;
  }

  boolean isLimiting() {
    return limit != UNLIMITED;
  }

  /** About how long a call takes just now, up to a round. */
  long callMillis() {
    return Math.min((long) delayMillis + 1, ROUND_MILLIS);
  }

  /** Whether the median call takes less time than a limit's own queue would add to it. */
  boolean areCallsQuick() {
    return delayMillis < QUICK_MILLIS;
  }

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
    if (isLimiting() && pass.generation < limitedGeneration) {
      backlogReturning = true;
    } else {
      samples.add(nowMillis - pass.sinceMillis);
    }
  }

  void someoneWaits(long nowMillis) {
    waitedMillis = nowMillis;
    if (!hasRoom(1)) boundMillis = nowMillis;
  }

  /** Ends the round if its time is up, and says so. */
  boolean endsRound(long nowMillis) {
    if (nowMillis < roundEndMillis) return false;
    if (isLimiting() && nowMillis - waitedMillis > CALM_MILLIS) lift();
    boolean lively = samples.count() >= QUEUED;
    if (backlogReturning) {
      // Of the calls under the limit only the quick ones can be back, which would flatter it.
      backlogReturning = false;
      samples.clear();
      restartProbe(nowMillis);
    } else if (samples.count() >= (phase == Phase.PROBING ? LEAST_PROBE_SAMPLES : 1)) {
      judgeRound(nowMillis);
      samples.clear();
    }
    if (phase == Phase.OPENING) limit *= 2;
    if (phase == Phase.OPENING && limit >= WIDE_OPEN) lift();
    if (generation == roundsGeneration) nextGeneration();
    roundsGeneration = generation;
    roundEndMillis = nowMillis + ROUND_MILLIS;
    lag.measureUntil(lively ? roundEndMillis : nowMillis);
    return true;
  }

  private void judgeRound(long nowMillis) {
    delayMillis = samples.quantileMillis(0.5);
    double upperMillis = samples.quantileMillis(0.75);
    boolean ownQueue = lag.explains(delayMillis);
    if (ownQueue) floor.doubt();
    switch (phase) {
      case CALM -> {
        boolean crowded = ownQueue && samples.count() * delayMillis / ROUND_MILLIS >= CROWD;
        floor.follow(delayMillis, upperMillis, !crowded);
        watch(crowded, nowMillis);
      }
      case PROBING, SATURATED -> {
        if (nowMillis >= slowCallsDueMillis || floor.isSlow(upperMillis))
          floor.follow(delayMillis, upperMillis, false);
        steer();
        probe(upperMillis, ownQueue, nowMillis);
      }
      case OPENING -> {
        if (ownQueue || upperMillis >= 2 * floor.millis()) confirm(nowMillis);
      }
    }
  }

  private void nextGeneration() {
    generation++;
    busyBefore = busyNow;
    busyNow = 0;
    begunNow = 0;
  }

  private void watch(boolean crowded, long nowMillis) {
    boolean ordinary = floor.isOrdinary(delayMillis) && !crowded;

    if (!crowded && !floor.isSlow(delayMillis)) {
      slowRounds = ordinary ? 0 : Math.max(0, slowRounds - 1);
    } else if (++slowRounds == SLOW_ROUNDS) {
      slowRounds = 0;
      limit = (int) (samples.count() * floor.millis() / ROUND_MILLIS) + QUEUED;
      nextGeneration();
      limitedGeneration = generation;
      waitedMillis = nowMillis;
      phase = Phase.PROBING;
      restartProbe(nowMillis);
    }
  }

  private void steer() {
    double wanted = limit * Math.min(HEADROOM * floor.millis() / delayMillis, HEADROOM) + QUEUED;
    boolean binds = boundMillis >= roundEndMillis - ROUND_MILLIS;
    if (wanted < limit || binds) limit = (int) Math.min(wanted, UNLIMITED - 1);
  }

  /**
   * A delay that the limit does not shorten is a slow disk, a long link or another loop's queue. It
   * becomes the floor, and the limit opens. Letting the whole line in at once would fail the other
   * loops' probes in turn. The upper quartile decides, because the median flickers when about half
   * the shards are slow.
   */
  private void probe(double upperMillis, boolean ownQueue, long nowMillis) {
    if (ownQueue || !floor.isSlow(upperMillis)) {
      if (nowMillis >= slowCallsDueMillis) confirm(nowMillis);
      return;
    }
    phase = Phase.PROBING;
    slowCallsDueMillis = nowMillis + (long) upperMillis;
    probedMillis = Math.min(probedMillis, upperMillis);
    if (nowMillis - probingMillis >= PROBE_MILLIS) {
      floor.raise(probedMillis);
      limit = (int) Math.max(limit, QUEUED * probedMillis / Floor.SATURATED_MILLIS);
      phase = Phase.OPENING;
    }
  }

  private void confirm(long nowMillis) {
    phase = Phase.SATURATED;
    restartProbe(nowMillis);
  }

  private void restartProbe(long nowMillis) {
    probingMillis = nowMillis;
    probedMillis = Double.MAX_VALUE;
  }

  private void lift() {
    limit = UNLIMITED;
    phase = Phase.CALM;
  }
}
