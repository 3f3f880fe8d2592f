package com.tidewell.tideq.gateway.tenancy;

import com.tidewell.tideq.api.Activity;
import com.tidewell.tideq.base.Loop;
import com.tidewell.tideq.gateway.wire.SqsError;
import com.tidewell.tideq.gateway.wire.SqsException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import org.jspecify.annotations.Nullable;

/**
 * Admits one loop's calls. Below saturation it checks quotas and nothing more. Past the {@link
 * Limiter}'s limit calls wait, unparsed, in a line for each tenant, and the lines take turns. So
 * only a tenant that asks for more than its share ever waits long enough to be refused. A flooder's
 * calls pass the {@link Shield} first.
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

  /**
   * What a call costs a tenant whose calls are not coming back, so that they cannot fill the limit.
   */
  private static final int STUCK_TURNS = 4;

  private final SqsException overloaded =
      SqsError.UNAVAILABLE.because(
          "The cluster is saturated, and this tenant is asking for more than its share. The call had no effect. Try again shortly.");
  private final SqsException overRate =
      SqsError.THROTTLED.because("The tenant is over its quota of requests a second.");
  private final SqsException overConnections =
      SqsError.THROTTLED.because(
          "The tenant is over its quota of connections with a call under way.");

  final LongPolls longPolls;

  private final Loop loop;
  private final Callers callers;
  private final Usage usage;
  private final Limiter limiter;
  private final Bystanders bystanders;
  private final Shield shield;
  private final Suspicion suspicion;

  /** The shares that have calls waiting, in turn. */
  private final ArrayDeque<Share> turns = new ArrayDeque<>();

  /** The longest line, as of the last time that it grew. It makes the room for the others. */
  private @Nullable Share longest;

  private final Runnable serveLines = this::serveLines;
  private boolean serving;
  private boolean ticking;

  public Gate(Loop loop, Callers callers, Usage usage, Activity activity) {
    this.loop = loop;
    this.callers = callers;
    this.usage = usage;
    longPolls = new LongPolls(loop, callers);
    limiter = new Limiter(loop);
    bystanders = new Bystanders(activity);
    shield = new Shield(loop, usage, limiter, bystanders, pass -> enter(pass, loop.nowMillis()));
    suspicion = new Suspicion(limiter, bystanders, shield);
  }

  /** Takes a call whose signature is good, and whose key works. */
  public void arrive(Caller caller, Pass pass) {
    long now = loop.nowMillis();
    var applicant = pass.applicant;
    pass.reset(caller, now);
    if (caller.isAdmin()) {
      applicant.admit(pass);
      return;
    }
    applicant.countConnection(caller.meter, caller.maxConnections);
    if (pass.countCall() > caller.maxConnections) {
      throttle(pass, overConnections);
    } else if (shield.isUpAgainst(caller.share)) {
      shield.hold(pass);
    } else {
      enter(pass, now);
    }
  }

  /** Runs the refusal of a call that is nobody's. It joins no line, whatever key it names. */
  public void turnAway(Runnable refusal) {
    // Only a round lifts the limit, and on an idle loop no other call ends one.
    advance(loop.nowMillis());
    if (limiter.isLimiting()) {
      loop.schedule(MAX_WAIT_MILLIS, refusal);
    } else {
      refusal.run();
    }
  }

  /** Throws if the key has stopped working. */
  public void checkStanding(Caller caller) {
    var objection = callers.objection(caller, loop.wallMillis());
    if (objection != null) throw objection;
  }

  boolean isInGoodStanding(Caller caller) {
    return callers.objection(caller, loop.wallMillis()) == null;
  }

  boolean isFull(Caller caller, long account) {
    return callers.isFull(caller, account);
  }

  void began(Pass pass) {
    var share = pass.caller.share;
    pass.caller.meter.charge(pass.sinceMillis, pass.caller.requestsPerSecond);
    if (share.busy == 0) share.habit.wake(pass.sinceMillis);
    share.busy += pass.weight;
    limiter.began(pass);
  }

  /**
   * Under a limit, a long poll counts for as long as other calls take. One that finds messages is
   * as much work as they are.
   */
  boolean releasesLater(Pass pass) {
    if (!limiter.isLimiting()) return false;
    loop.schedule(limiter.callMillis(), pass.releaser());
    return true;
  }

  void released(Pass pass, boolean sample) {
    long now = loop.nowMillis();
    var share = pass.caller.share;
    share.busy -= pass.weight;
    suspicion.served(share, pass.weight);
    boolean suspected = suspicion.restsOn(share, now) || shield.isUpAgainst(share);
    share.habit.count(pass, !suspected && !limiter.isLimiting(), now);
    limiter.released(pass);
    if (sample) {
      limiter.sample(pass, now);
      bystanders.served(share, now);
    }
    if (!turns.isEmpty()) serveAtEndOfTurn();
  }

  private void serveAtEndOfTurn() {
    if (serving) return;
    serving = true;
    loop.atEndOfTurn(serveLines);
  }

  private void advance(long now) {
    if (limiter.endsRound(now)) suspicion.endRound(now);
  }

  private void enter(Pass pass, long now) {
    advance(now);
    pass.sinceMillis = now;
    var share = pass.caller.share;
    boolean isNext = share.waiting() == 0 && (turns.isEmpty() || share.busy < LIGHT_WEIGHT);
    if (isNext && hasRoomFor(share)) {
      admit(pass, now);
    } else {
      join(pass, now);
    }
  }

  /** Until saturation is certain, nothing is refused that can still be served. */
  private boolean isSaturated() {
    return limiter.phase() == Limiter.Phase.SATURATED;
  }

  private long maxWaitMillis() {
    return isSaturated() ? MAX_WAIT_MILLIS : MAX_PROBING_WAIT_MILLIS;
  }

  private boolean hasRoomFor(Share share) {
    return limiter.hasRoom(share.busy < LIGHT_WEIGHT ? 2 : 1);
  }

  private void admit(Pass pass, long now) {
    if (pass.caller.meter.isOverRate(now)) {
      throttle(pass, overRate);
    } else {
      pass.begin(now);
      pass.applicant.admit(pass);
    }
  }

  private void join(Pass pass, long now) {
    var share = pass.caller.share;
    if (share.waiting() == 0) {
      turns.add(share);
      limiter.someoneWaits(now);
      setTimer();
    }
    pass.isSend = pass.applicant.looksLikeSend();
    share.add(pass);
    usage.addWaiting(pass.waitingBytes);
    if (longest == null || share.waiting() > longest.waiting()) longest = share;
    while (!usage.hasRoomToWait() && isSaturated()) {
      var evicted = longest.evict();
      if (evicted == null) return;
      leaving(evicted).applicant.discardBody();
      loop.schedule(MAX_WAIT_MILLIS, () -> evicted.refuse(overloaded));
    }
  }

  /**
   * Late calls are refused as their turns come, so that refusals never pile up into a stall. They
   * cost no turn.
   */
  private void serveLines() {
    long now = loop.nowMillis();
    while (!turns.isEmpty() && hasRoomFor(turns.peek())) {
      var share = turns.remove();
      if (share.debt > 0) {
        share.debt--;
        turns.add(share);
      } else {
        serveNext(share, now);
      }
    }
    if (!turns.isEmpty()) limiter.someoneWaits(now);
    serving = false;
  }

  private void serveNext(Share share, long now) {
    var late = share.takeLate(now - maxWaitMillis());
    var pass = leaving(late == null ? share.next() : late);
    boolean refused = late != null || pass.applicant.isAbandoned();
    // An answer can bring a pipelined call in, so the turns must be in order before one is given.
    if (share.waiting() > 0) (refused ? turns.reversed() : turns).add(share);
    if (refused) {
      pass.refuse(overloaded);
    } else {
      share.debt = pass.weight * (limiter.isBeyond(share.busy) ? STUCK_TURNS : 1) - 1;
      admit(pass, now);
    }
  }

  private void setTimer() {
    if (ticking) return;
    ticking = true;
    loop.schedule(Limiter.ROUND_MILLIS, this::tick);
  }

  /** Moves the lines when no call ends. */
  private void tick() {
    long now = loop.nowMillis();
    ticking = false;
    if (turns.isEmpty()) return;
    limiter.someoneWaits(now);
    advance(now);
    var expired = new ArrayList<Pass>();
    long arrivedByMillis = now - maxWaitMillis();
    for (var share : turns) {
      for (Pass late; (late = share.takeLate(arrivedByMillis)) != null; ) expired.add(late);
    }
    turns.removeIf(share -> share.waiting() == 0);
    expired.forEach(pass -> leaving(pass).refuse(overloaded));
    serveAtEndOfTurn();
    setTimer();
  }

  private Pass leaving(Pass pass) {
    usage.addWaiting(-pass.waitingBytes);
    return pass;
  }

  /** Each refusal that is held makes the next wait a millisecond more, which bounds their rate. */
  private void throttle(Pass pass, SqsException reason) {
    var share = pass.caller.share;
    pass.end(false);
    pass.applicant.discardBody();
    loop.schedule(
        Math.min(QUOTA_HOLD_MILLIS + share.throttled++, MAX_WAIT_MILLIS),
        () -> {
          share.throttled--;
          pass.applicant.refuse(reason);
        });
  }
}
