package com.tidewell.tideq.gateway.tenancy;

import com.tidewell.tideq.base.Loop;
import com.tidewell.tideq.gateway.settings.QueueName;
import java.util.ArrayDeque;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Slows a tenant that saturates the cluster nearly alone, while other tenants are calling too.
 *
 * <p>Taking turns gets the others their share, but not their usual latency: only a cluster with
 * time to spare is quick. So the flooder's calls are spaced out on their way to the {@link Gate}.
 *
 * <p>A backlog after an outage looks just like a flood, so a mistake must be cheap. The shield
 * refuses nothing, and the time in it does not count toward the gate's patience. Its pace rises
 * until no call is held for over two seconds. That slows a caller whose connections are all
 * waiting, while one that keeps up its rate regardless only has its calls put off.
 */
final class Shield {
  private static final Logger LOG = LoggerFactory.getLogger(Shield.class);

  /** The part of its saturated rate that a flooder keeps. */
  private static final double KEPT = 0.1;

  /** Enough to catch up after an outage, with the calls of a lost node on top. */
  private static final int TIMES_USUAL = 2;

  /** A pace above this part of the saturated rate would spare the others little. */
  private static final double MOST_KEPT = 0.5;

  private static final long MAX_HOLD_MILLIS = 2_000;
  private static final double STEP = 1.25;

  /** The shield goes once it has held few calls for this long. */
  private static final long CALM_MILLIS = 2_000;

  /**
   * Then the tenant is spared until it lets up. A backlog that grows faster than the pace would
   * otherwise never be worked off.
   */
  private static final long LONGEST_MILLIS = 300_000;

  /** So is a tenant whose slowing has not made calls quick within this time. */
  private static final long TRIAL_MILLIS = 3_000;

  private static final long LET_UP_MILLIS = 10_000;

  /** How much unused time the flooder may make up for. A loop's timers are no more exact. */
  private static final long BURST_MILLIS = 3;

  private final Loop loop;
  private final Usage usage;
  private final Limiter limiter;
  private final Bystanders bystanders;
  private final Consumer<Pass> onward;

  /** Oldest first. They leave at the pace even once the shield is down. */
  private final ArrayDeque<Pass> held = new ArrayDeque<>();

  /** Null while the shield is down. */
  private @Nullable Share flooder;

  private long heldWeight;
  private double weightPerMillis;
  private double paidUntilMillis;
  private long raisedMillis;
  private long crowdedMillis;
  private boolean helped;
  private boolean ticking;

  Shield(Loop loop, Usage usage, Limiter limiter, Bystanders bystanders, Consumer<Pass> onward) {
    this.loop = loop;
    this.usage = usage;
    this.limiter = limiter;
    this.bystanders = bystanders;
    this.onward = onward;
  }

  boolean isUpAgainst(Share share) {
    return share.equals(flooder);
  }

  /** Whether it is up, or still has calls to hand on. */
  boolean isAtWork() {
    return ticking;
  }

  /** Goes up against a tenant that has saturated the cluster at that rate, if that can help. */
  void raise(Share suspect, double saturatedPerMillis, long nowMillis) {
    if (nowMillis < suspect.sparedUntilMillis) {
      suspect.sparedUntilMillis = nowMillis + LET_UP_MILLIS;
      return;
    }
    if (!usage.hasRoomToHold()) return;
    double owed = TIMES_USUAL * suspect.habit.weightPerMillis();
    double needed = (double) suspect.present() / MAX_HOLD_MILLIS;
    weightPerMillis = Math.max(KEPT * saturatedPerMillis, Math.max(owed, needed));
    if (weightPerMillis > MOST_KEPT * saturatedPerMillis) return;
    flooder = suspect;
    raisedMillis = nowMillis;
    crowdedMillis = nowMillis;
    helped = false;
    LOG.atWarn()
        .addKeyValue("accountId", QueueName.accountId(suspect.account))
        .addKeyValue("callsPerSecond", Math.round(1000 * weightPerMillis))
        .log("A tenant is flooding, and this loop now slows it");
    tick();
  }

  /** Another tenant with a long line is no bystander, and would take what the flooder is denied. */
  void lowerUnlessAgainst(Share pressing) {
    if (!isUpAgainst(pressing)) flooder = null;
  }

  void hold(Pass pass) {
    held.add(pass);
    usage.addWaiting(pass.waitingBytes);
    heldWeight += pass.weight;
    while (heldWeight > weightPerMillis * MAX_HOLD_MILLIS) weightPerMillis *= STEP;
    if (!usage.hasRoomToHold()) flooder = null;
  }

  private void tick() {
    long now = loop.nowMillis();
    ticking = true;
    if (held.size() >= Suspicion.LONG_LINE) crowdedMillis = now;
    if (flooder != null) review(flooder, now);
    paidUntilMillis = Math.max(paidUntilMillis, (double) now - BURST_MILLIS);
    while (!held.isEmpty() && (paidUntilMillis <= now || isOverdue(held.peek(), now))) {
      var pass = held.remove();
      heldWeight -= pass.weight;
      usage.addWaiting(-pass.waitingBytes);
      if (paidUntilMillis <= now) paidUntilMillis += pass.weight / weightPerMillis;
      onward.accept(pass);
    }
    ticking = flooder != null || !held.isEmpty();
    if (ticking) loop.schedule(1, this::tick);
  }

  /** The pace alone would see to it, were the loop never late. */
  private static boolean isOverdue(Pass pass, long nowMillis) {
    return nowMillis - pass.sinceMillis >= MAX_HOLD_MILLIS;
  }

  private void review(Share share, long nowMillis) {
    helped |= limiter.areCallsQuick();
    boolean expired = nowMillis - raisedMillis > (helped ? LONGEST_MILLIS : TRIAL_MILLIS);
    if (expired) share.sparedUntilMillis = nowMillis + LET_UP_MILLIS;
    if (expired || nowMillis - crowdedMillis > CALM_MILLIS || !bystanders.exist(share, nowMillis))
      flooder = null;
  }
}
