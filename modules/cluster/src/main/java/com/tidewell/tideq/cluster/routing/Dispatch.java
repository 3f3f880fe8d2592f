package com.tidewell.tideq.cluster.routing;

import static com.tidewell.tideq.cluster.routing.LeaderSearch.QUIET_MILLIS;
import static com.tidewell.tideq.cluster.rpc.Lobby.STALL_MILLIS;

/** Says whether a call that a {@link Route} holds goes, waits or is refused. It changes nothing. */
final class Dispatch {
  /** Why the question is asked. */
  enum Moment {
    /** It is to be sent, and no call is in line before it. */
    UNHINDERED,
    FIRST_IN_LINE,

    /** It has been in line for credit for {@link Route#MAX_QUEUED_MILLIS}. */
    LONG_WITHOUT_CREDIT,

    /** Likewise for its turn in the {@link AdmissionQueue}. */
    LONG_WITHOUT_TURN,
    OUT_OF_TIME
  }

  enum Verdict {
    GO,
    WAIT,

    /** No answer will tell the route when the link has cleared. */
    WAIT_FOR_LINK,
    OVERLOADED,
    UNAVAILABLE
  }

  /** What a route knows. Each fact is asked for only if it matters, since most calls just go. */
  interface Facts {
    RouteState state(long now);

    boolean hasCreditFor(PendingCall call);

    boolean isHeldByLink(PendingCall call);

    /** Whether many calls are in line on this node. */
    boolean isCrowded();

    long millisSinceServed(long now);

    long millisSinceResumed(long now);
  }

  /**
   * A call that gets its turn with less than this part of its patience left is refused, since its
   * work could be in vain.
   */
  private static final int LEAST_LEFT_DIVISOR = 10;

  private Dispatch() {}

  static Verdict decide(Moment moment, PendingCall call, Facts route, long now) {
    return switch (moment) {
      case UNHINDERED -> passage(call, route, now);
      case FIRST_IN_LINE -> {
        var passage = passage(call, route, now);
        yield passage == Verdict.GO && isInVain(call, route, now) ? Verdict.OVERLOADED : passage;
      }
      case LONG_WITHOUT_CREDIT ->
          shedIf(
              route.state(now) == RouteState.SERVING && route.millisSinceServed(now) < QUIET_MILLIS,
              call,
              route);
      // That line is the loop's own, so the shard need not be serving.
      case LONG_WITHOUT_TURN ->
          shedIf(route.millisSinceResumed(now) > RouteState.CATCH_UP_MILLIS, call, route);
      case OUT_OF_TIME ->
          call.attempts == 0 && route.millisSinceServed(now) < STALL_MILLIS
              ? Verdict.OVERLOADED
              : Verdict.UNAVAILABLE;
    };
  }

  private static Verdict passage(PendingCall call, Facts route, long now) {
    return switch (route.state(now)) {
      case SEEKING, DOWN -> Verdict.WAIT;
      case CATCHING_UP, SERVING -> {
        if (!route.hasCreditFor(call)) yield Verdict.WAIT;
        yield route.isHeldByLink(call) ? Verdict.WAIT_FOR_LINK : Verdict.GO;
      }
    };
  }

  /** Calls that have waited out an outage get their chance, however little time is left. */
  private static boolean isInVain(PendingCall call, Facts route, long now) {
    if (call.attempts > 0) return false;
    long leastMillis = (call.giveUpMillis - call.startMillis) / LEAST_LEFT_DIVISOR;
    return call.isAbandoned()
        || (call.giveUpMillis - now < leastMillis && route.millisSinceResumed(now) > leastMillis);
  }

  /** The cluster's own calls are never shed, nor those that may have taken effect. */
  private static Verdict shedIf(boolean isOverload, PendingCall call, Facts route) {
    return isOverload && call.account != 0 && call.attempts == 0 && route.isCrowded()
        ? Verdict.OVERLOADED
        : Verdict.WAIT;
  }
}
