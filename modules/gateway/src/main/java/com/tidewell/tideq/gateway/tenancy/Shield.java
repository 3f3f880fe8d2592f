package com.tidewell.tideq.gateway.tenancy;

import com.google.common.math.Quantiles;
import com.tidewell.tideq.api.Activity;
import com.tidewell.tideq.gateway.settings.QueueName;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Paces a tenant that saturates the cluster nearly alone, while other tenants are calling too.
 *
 * <p>Taking turns gets the others their share, but not their usual latency: saturated nodes have
 * long turns and collect garbage often, whoever goes first. Only a cluster with time to spare is
 * quick, so the flooder is held to a part of what this loop served when it was saturated. It gets
 * more only while calls stay as quick as on an idle cluster.
 */
final class Shield {
  private static final Logger LOG = LoggerFactory.getLogger(Shield.class);

  /** The parts of the saturated rate that a flooder always keeps, and that it may rise to. */
  private static final double KEPT = 0.25;

  private static final double MOST = 0.75;

  /**
   * A tenant always keeps this much of its usual rate, so that one whose backlog from an outage
   * looks like a flood can catch up.
   */
  private static final double OF_USUAL = 1.25;

  private static final double USUAL_MEMORY_MILLIS = 10_000;

  /** A flooder is served this many times as much as all the others, for so many rounds on end. */
  private static final int FLOOD_RATIO = 3;

  private static final int FLOOD_ROUNDS = 5;

  /**
   * Others who take this many times the flooder's rate are no bystanders, and it gets its turns.
   */
  private static final int RIVAL_RATIO = 2;

  /** A tenant with fewer calls waiting could not keep the loop saturated, so it is no flooder. */
  private static final int LONG_LINE = 64;

  /** The shield goes once the line has been short, or no other has called, for this long. */
  private static final long CALM_MILLIS = 2_000;

  /** How often the cluster is asked whether it has other callers. */
  private static final long LOOK_MILLIS = 400;

  /** The rate rises by this factor in each round that shows room for it, and else falls back. */
  private static final double STEP = 1.01;

  /** Then the rate is measured again, since the cluster and the flooder's calls may change. */
  private static final long LONGEST_MILLIS = 180_000;

  /** How much unused time the flooder may make up for. A loop's timers are no more exact. */
  private static final long BURST_MILLIS = 3;

  private final Activity activity;

  /** The weight begun in this round, by all tenants and by the suspect. */
  private int begun;

  private int begunBySuspect;
  private long roundStartMillis;
  private double usualPerMillis;

  /** The tenant with the longest line, and its rate in each round that it has dominated. */
  private @Nullable Share suspect;

  private final double[] floodPerMillis = new double[FLOOD_ROUNDS];
  private int floodRounds;

  /** Zero while the shield is down. */
  private double allowedPerMillis;

  private double leastPerMillis;
  private double mostPerMillis;
  private double paidUntilMillis;
  private long bystanderMillis = Long.MIN_VALUE;
  private long nextLookMillis = Long.MIN_VALUE;
  private long raisedMillis;
  private long longLineMillis;

  Shield(Activity activity) {
    this.activity = activity;
  }

  boolean isUp() {
    return allowedPerMillis > 0;
  }

  /** Whether the tenant has had all that it may for now. */
  boolean holds(Share share, long nowMillis) {
    return isUp() && share.equals(suspect) && paidUntilMillis >= nowMillis + 1;
  }

  /** At most a round, so that the calls of a tenant that is held are still refused in time. */
  long millisToWait(long nowMillis) {
    return Math.clamp((long) paidUntilMillis - nowMillis, 1, Limiter.ROUND_MILLIS);
  }

  void began(Share share, int weight, long nowMillis) {
    begun += weight;
    if (!share.equals(suspect)) return;
    begunBySuspect += weight;
    if (isUp()) {
      paidUntilMillis =
          Math.max(paidUntilMillis, (double) nowMillis - BURST_MILLIS) + weight / allowedPerMillis;
    }
  }

  /** A call has been to a shard and back. An idle worker's empty polls do not count. */
  void served(Share share, long nowMillis) {
    if (nowMillis < share.nextNoteMillis) return;
    share.nextNoteMillis = nowMillis + Activity.RECENT_MILLIS / 4;
    activity.noteServed(share.account);
  }

  /** Ends one of the limiter's rounds. */
  void endRound(Limiter limiter, @Nullable Share longest, long nowMillis) {
    double millis = Math.max(1, nowMillis - roundStartMillis);
    int begunByOthers = begun - begunBySuspect;
    if (isUp() && suspect != null) {
      steer(suspect, limiter.isQuick(), begunByOthers / millis, nowMillis);
    } else if (limiter.phase() == Limiter.Phase.CALM) {
      usualPerMillis +=
          -Math.expm1(-millis / USUAL_MEMORY_MILLIS) * (begun / millis - usualPerMillis);
      watch(null);
    } else if (longest == null || !longest.equals(suspect)) {
      watch(longest);
    } else if (begunBySuspect < FLOOD_RATIO * begunByOthers || longest.waiting() < LONG_LINE) {
      floodRounds = 0;
    } else if (limiter.phase() == Limiter.Phase.SATURATED) {
      floodPerMillis[floodRounds++ % FLOOD_ROUNDS] = begunBySuspect / millis;
      lookForBystanders(longest, nowMillis);
      if (floodRounds >= FLOOD_ROUNDS && hasBystanders(nowMillis)) raise(longest, nowMillis);
    }
    begun = 0;
    begunBySuspect = 0;
    roundStartMillis = nowMillis;
  }

  private void raise(Share flooder, long nowMillis) {
    double saturatedPerMillis = Quantiles.median().compute(floodPerMillis);
    leastPerMillis = Math.max(KEPT * saturatedPerMillis, OF_USUAL * usualPerMillis);
    mostPerMillis = Math.max(MOST * saturatedPerMillis, leastPerMillis);
    allowedPerMillis = leastPerMillis;
    paidUntilMillis = nowMillis;
    raisedMillis = nowMillis;
    longLineMillis = nowMillis;
    LOG.atWarn()
        .addKeyValue("accountId", QueueName.accountId(flooder.account))
        .addKeyValue("callsPerSecond", Math.round(1000 * allowedPerMillis))
        .log("A tenant is flooding, and this loop now paces it");
  }

  private void steer(Share flooder, boolean quick, double othersPerMillis, long nowMillis) {
    lookForBystanders(flooder, nowMillis);
    if (flooder.waiting() >= LONG_LINE) longLineMillis = nowMillis;
    boolean rises = quick && longLineMillis == nowMillis;
    allowedPerMillis =
        Math.clamp(allowedPerMillis * (rises ? STEP : 1 / STEP), leastPerMillis, mostPerMillis);
    if (nowMillis - longLineMillis > CALM_MILLIS
        || !hasBystanders(nowMillis)
        || othersPerMillis > RIVAL_RATIO * leastPerMillis
        || nowMillis - raisedMillis > LONGEST_MILLIS) {
      watch(null);
    }
  }

  private boolean hasBystanders(long nowMillis) {
    return bystanderMillis >= nowMillis - CALM_MILLIS;
  }

  @SuppressWarnings("FutureReturnValueIgnored") // No answer is as good as a no.
  private void lookForBystanders(Share flooder, long nowMillis) {
    if (nowMillis < nextLookMillis) return;
    nextLookMillis = nowMillis + LOOK_MILLIS;
    activity
        .servedOthersThan(flooder.account)
        .thenAccept(found -> {
          if (found && flooder.equals(suspect)) bystanderMillis = nowMillis;
        });
  }

  private void watch(@Nullable Share share) {
    bystanderMillis = Long.MIN_VALUE;
    suspect = share;
    floodRounds = 0;
    allowedPerMillis = 0;
  }
}
