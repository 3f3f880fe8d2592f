package com.tidewell.tideq.gateway.tenancy;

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
 * quick, so the flooder is held to a part of what this loop served when it was saturated.
 */
final class Shield {
  private static final Logger LOG = LoggerFactory.getLogger(Shield.class);

  /** The part of the saturated rate that a flooder always keeps. */
  private static final double KEPT = 0.2;

  /**
   * A tenant always keeps this much of its usual rate, so that one whose backlog from an outage
   * looks like a flood can catch up.
   */
  private static final double OF_USUAL = 1.25;

  /**
   * So few calls under way trouble nobody, so the rate rises until it makes that many. Nodes that
   * were cold or stalled when it was measured can do many times as much.
   */
  private static final int HARMLESS_CALLS = 4;

  private static final double STEP = 1.05;

  /**
   * Others who take this many times the flooder's rate are no bystanders, and it gets its turns.
   */
  private static final int RIVAL_RATIO = 2;

  /**
   * Pacing must cut the delay to this part of it within that time, or the flood was not the cause.
   */
  private static final double HELPED = 0.75;

  private static final long TRIAL_MILLIS = 1_500;

  /** The shield goes once the line has been short, or no other has called, for this long. */
  private static final long CALM_MILLIS = 2_000;

  private static final int LONG_LINE = Suspicion.MANY_CALLS / 2;

  /** How often the cluster is asked whether it has other callers. */
  private static final long LOOK_MILLIS = 400;

  /** Then the rate is measured again, since the cluster and the flooder's calls may change. */
  private static final long LONGEST_MILLIS = 180_000;

  /** How much unused time the flooder may make up for. A loop's timers are no more exact. */
  private static final long BURST_MILLIS = 3;

  private final Activity activity;
  private final Limiter limiter;
  private final Suspicion suspicion = new Suspicion();
  private long bystanderMillis = Long.MIN_VALUE;
  private long nextLookMillis = Long.MIN_VALUE;

  /** Null while the shield is down, and then the fields below mean nothing. */
  private @Nullable Share flooder;

  private double allowedPerMillis;
  private double leastPerMillis;
  private double paidUntilMillis;
  private long raisedMillis;
  private long longLineMillis;
  private double floodedDelayMillis;
  private double leastDelayMillis;

  Shield(Activity activity, Limiter limiter) {
    this.activity = activity;
    this.limiter = limiter;
  }

  boolean isUp() {
    return flooder != null;
  }

  /** Whether the tenant has had all that it may for now. */
  boolean holds(Share share, long nowMillis) {
    return share.equals(flooder) && paidUntilMillis >= nowMillis + 1;
  }

  /** At most a round, so that the calls of a tenant that is held are still refused in time. */
  long millisToWait(long nowMillis) {
    return Math.clamp((long) paidUntilMillis - nowMillis, 1, Limiter.ROUND_MILLIS);
  }

  void began(Share share, int weight, long nowMillis) {
    suspicion.began(share, weight);
    if (share.equals(flooder)) {
      paidUntilMillis =
          Math.max(paidUntilMillis, (double) nowMillis - BURST_MILLIS) + weight / allowedPerMillis;
    }
  }

  /** A call has been to a shard and back. Long polls do not count, as idle workers make them. */
  void served(Share share, long nowMillis) {
    if (nowMillis < share.nextNoteMillis) return;
    share.nextNoteMillis = nowMillis + Activity.RECENT_MILLIS / 4;
    activity.noteServed(share.account);
  }

  /** Follows each of the limiter's rounds. */
  void endRound(long nowMillis) {
    suspicion.endRound(limiter, isUp(), nowMillis);
    var suspect = suspicion.suspect();
    if (suspect == null) return;
    lookForBystanders(suspect, nowMillis);
    if (isUp()) {
      steer(suspect, nowMillis);
    } else if (suspicion.isProven() && hasBystanders(nowMillis)) {
      raise(suspect, nowMillis);
    }
  }

  private void raise(Share suspect, long nowMillis) {
    double saturatedPerMillis = suspicion.floodPerMillis();
    if (saturatedPerMillis == 0) return;
    flooder = suspect;
    leastPerMillis = Math.max(KEPT * saturatedPerMillis, OF_USUAL * suspicion.usualPerMillis());
    allowedPerMillis = leastPerMillis;
    paidUntilMillis = nowMillis;
    raisedMillis = nowMillis;
    longLineMillis = nowMillis;
    floodedDelayMillis = limiter.delayMillis();
    leastDelayMillis = floodedDelayMillis;
    LOG.atWarn()
        .addKeyValue("accountId", QueueName.accountId(suspect.account))
        .addKeyValue("callsPerSecond", Math.round(1000 * allowedPerMillis))
        .log("A tenant is flooding, and this loop now paces it");
  }

  private void steer(Share paced, long nowMillis) {
    boolean longLine = paced.waiting() >= LONG_LINE;
    if (longLine) longLineMillis = nowMillis;
    boolean harmless = allowedPerMillis * limiter.delayMillis() < HARMLESS_CALLS;
    double step = longLine && harmless ? STEP : 1 / STEP;
    allowedPerMillis = Math.max(allowedPerMillis * step, leastPerMillis);
    leastDelayMillis = Math.min(leastDelayMillis, limiter.delayMillis());
    if (nowMillis - raisedMillis >= TRIAL_MILLIS && !hasHelped()) {
      limiter.acceptAsBest(leastDelayMillis);
      lower();
    } else if (nowMillis - longLineMillis > CALM_MILLIS
        || !hasBystanders(nowMillis)
        || suspicion.othersPerMillis() > RIVAL_RATIO * leastPerMillis
        || nowMillis - raisedMillis > LONGEST_MILLIS) {
      lower();
    }
  }

  private boolean hasHelped() {
    return leastDelayMillis <= HELPED * floodedDelayMillis;
  }

  private void lower() {
    flooder = null;
    suspicion.dismiss();
  }

  private boolean hasBystanders(long nowMillis) {
    return bystanderMillis >= nowMillis - CALM_MILLIS;
  }

  @SuppressWarnings("FutureReturnValueIgnored") // No answer is as good as a no.
  private void lookForBystanders(Share suspect, long nowMillis) {
    if (nowMillis < nextLookMillis) return;
    nextLookMillis = nowMillis + LOOK_MILLIS;
    activity
        .servedOthersThan(suspect.account)
        .thenAccept(found -> {
          if (found) bystanderMillis = nowMillis;
        });
  }
}
