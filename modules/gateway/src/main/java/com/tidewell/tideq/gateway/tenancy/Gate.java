package com.tidewell.tideq.gateway.tenancy;

import com.tidewell.tideq.base.Loop;
import com.tidewell.tideq.gateway.wire.SqsError;
import com.tidewell.tideq.gateway.wire.SqsException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import org.jspecify.annotations.Nullable;

/**
 * Admits one loop's calls. Below saturation it checks quotas and nothing more. Past the {@link
 * Limiter}'s limit calls wait, unhashed and unparsed, in a line for each tenant, and the lines take
 * turns. So only a tenant that asks for more than its share ever waits long enough to be refused.
 *
 * <p>No refusal is sent at once. A connection carries one call at a time, so holding the answer is
 * what keeps a client that retries without a pause from filling the loop with refusals.
 */
public final class Gate {
  private static final long MAX_WAIT_MILLIS = 2_000;

  /**
   * While saturation is only a guess. With the router's 10 s, it must stay within the 15 s that the
   * dedup window allows a call.
   */
  private static final long MAX_PROBING_WAIT_MILLIS = 4_000;

  private static final long QUOTA_HOLD_MILLIS = 200;

  /** A tenant with less than this under way may pass the limit, up to twice it. */
  private static final int LIGHT_WEIGHT = 4;

  /** One tenant is flooding if it is served this many times as much as all the others. */
  private static final int FLOOD_RATIO = 3;

  /**
   * What a call costs a tenant whose calls are not coming back, so that they cannot fill the limit.
   */
  private static final int STUCK_TURNS = 4;

  private static final double FADING = 0.95;

  private static final int OVERHEAD_BYTES = 1 << 10;

  private final SqsException overloaded =
      SqsError.UNAVAILABLE.because(
          "The cluster is saturated, and this tenant is asking for more than its share. The call had no effect. Try again shortly.");
  private final SqsException overRate =
      SqsError.THROTTLED.because("The tenant is over its quota of requests a second.");
  private final SqsException overConnections =
      SqsError.THROTTLED.because(
          "The tenant is over its quota of connections with a call under way.");

  private final Loop loop;
  private final Callers callers;
  private final Usage usage;
  private final Limiter limiter = new Limiter();

  /** Exactly the shares that have calls waiting, in the order of their turns. */
  private final ArrayDeque<Share> turns = new ArrayDeque<>();

  /** The longest line, as of the last time that it grew. It makes the room for the others. */
  private @Nullable Share longest;

  /** Calls lately served from the longest line, and from all other tenants. Both fade. */
  private double fromLongest;

  private double fromOthers;

  private boolean serving;
  private boolean ticking;

  public Gate(Loop loop, Callers callers, Usage usage) {
    this.loop = loop;
    this.callers = callers;
    this.usage = usage;
  }

  public void arrive(Caller caller, Applicant applicant) {
    long now = loop.nowMillis();
    limiter.advance(now);
    var pass = new Pass(this, caller, applicant, now);
    var share = caller.share;
    boolean isNext = share.waiting() == 0 && (turns.isEmpty() || share.busy < LIGHT_WEIGHT);
    if (caller.isAdmin() || (isNext && hasRoomFor(share))) {
      admit(pass, now);
    } else {
      join(pass, now);
    }
  }

  void checkStanding(Caller caller) {
    callers.checkStanding(caller, loop.wallMillis());
  }

  boolean isFull(Caller caller, long account) {
    return callers.isFull(caller, account);
  }

  void began(Pass pass) {
    var share = pass.caller.share;
    share.meter.begin(pass.sinceMillis, pass.caller.tenant.quotas().requestsPerSecond());
    share.busy += pass.weight;

    limiter.began(pass);
  }

  void released(Pass pass, boolean sample) {
    pass.caller.share.busy -= pass.weight;
    limiter.released(pass);
    if (sample) limiter.sample(pass, loop.nowMillis());
    if (sample && ticking) {
      if (pass.caller.share.equals(longest)) {
        fromLongest++;
      } else {
        fromOthers++;
      }
    }
    if (!serving && !turns.isEmpty()) {
      serving = true;
      loop.atEndOfTurn(this::serveLines);
    }
  }

  private boolean hasRoomFor(Share share) {
    return limiter.hasRoom(share.busy < LIGHT_WEIGHT ? 2 : 1);
  }

  private void admit(Pass pass, long now) {
    var meter = pass.caller.share.meter;
    if (meter.isOverRate(now)) {
      refuseLater(pass, overRate, QUOTA_HOLD_MILLIS);
    } else if (meter.calls() >= pass.caller.tenant.quotas().connections()) {
      refuseLater(pass, overConnections, QUOTA_HOLD_MILLIS);
    } else {
      pass.sinceMillis = now;
      pass.applicant.admit(pass);
    }
  }

  private void join(Pass pass, long now) {
    var share = pass.caller.share;
    pass.isSend = pass.applicant.looksLikeSend();
    limiter.someoneWaits(now);

    if (share.waiting() == 0) turns.add(share);
    share.add(pass);
    usage.addWaiting(bytesOf(pass));
    setTimer();
    if (longest == null || share.waiting() > longest.waiting()) longest = share;
    while (!usage.hasRoomToWait() && !limiter.isProbing()) {
      var evicted = longest.evict();
      if (evicted == null) return;
      refuseLater(leaving(evicted), overloaded, MAX_WAIT_MILLIS);
    }
  }

  /** A call that fails its signature check costs its line nothing, not even the turn. */
  private void serveLines() {
    long now = loop.nowMillis();
    while (!turns.isEmpty() && hasRoomFor(turns.peek())) {
      var share = turns.remove();
      if (share.debt > 0) {
        share.debt--;
        turns.add(share);
        continue;
      }
      var pass = leaving(share.next());
      // An answer can bring a pipelined call in, so the turns must be in order before one is given.
      if (share.waiting() > 0) turns.add(share);
      if (pass.applicant.isAbandoned() || now - pass.sinceMillis >= MAX_PROBING_WAIT_MILLIS) {
        pass.applicant.refuse(overloaded);
      } else {
        admit(pass, now);
      }
      if (pass.charged) {
        share.debt = pass.weight * (limiter.isBeyond(share.busy) ? STUCK_TURNS : 1) - 1;
      } else if (share.equals(turns.peekLast())) {
        turns.addFirst(turns.removeLast());
      }
    }
    serving = false;
  }

  private void setTimer() {
    if (ticking) return;
    ticking = true;
    loop.schedule(Limiter.ROUND_MILLIS, this::tick);
  }

  private void tick() {
    long now = loop.nowMillis();
    ticking = false;
    if (turns.isEmpty()) return;
    limiter.someoneWaits(now);
    limiter.shieldBystanders(fromOthers >= 1 && fromOthers * FLOOD_RATIO < fromLongest);
    fromLongest *= FADING;
    fromOthers *= FADING;
    limiter.advance(now);
    var expired = new ArrayList<Pass>();
    long waitMillis = limiter.isProbing() ? MAX_PROBING_WAIT_MILLIS : MAX_WAIT_MILLIS;
    turns.forEach(share -> share.expire(now - waitMillis, expired));
    turns.removeIf(share -> share.waiting() == 0);
    expired.forEach(pass -> leaving(pass).applicant.refuse(overloaded));
    serving = true;
    serveLines();
    setTimer();
  }

  private Pass leaving(Pass pass) {
    usage.addWaiting(-bytesOf(pass));
    return pass;
  }

  private void refuseLater(Pass pass, SqsException reason, long holdMillis) {
    var applicant = pass.applicant;
    applicant.discardBody();
    loop.schedule(holdMillis, () -> applicant.refuse(reason));
  }

  private static int bytesOf(Pass pass) {
    return OVERHEAD_BYTES + pass.applicant.bodyBytes();
  }
}
