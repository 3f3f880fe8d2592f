package com.tidewell.tideq.cluster.routing;

import static com.tidewell.tideq.cluster.routing.LeaderSearch.QUIET_MILLIS;

import com.tidewell.tideq.api.Refusal;

/** The one deadline of a router's lines. A call that it ends has had no effect. */
final class Overdue {
  /** Its client would soon give up and dial again, which costs both ends far more than a 503. */
  static final long MAX_QUEUED_MILLIS = 1_200;

  /** For so long after a shard's return, a line is its backlog and no sign of overload. */
  private static final long CATCH_UP_MILLIS = 3_000;

  /** So far short of the deadline that the sends which are in line mostly meet it. */
  private static final long FULL_MILLIS = MAX_QUEUED_MILLIS * 2 / 3;

  /** For so long after a line has refused a call, its loop counts as overloaded. */
  private static final long OVERLOADED_MILLIS = 5_000;

  private Overdue() {}

  /**
   * Whether the tenant's next send had better be refused before anything is spent on it. A backlog
   * that is worked off without a refusal never leads to that.
   */
  static boolean isFull(Line<PendingCall> line, long account, long now) {
    return line.millisSinceRefusal(now) < OVERLOADED_MILLIS
        && line.sendWaitMillis(account, now) > FULL_MILLIS;
  }

  /** A short line is left alone. */
  static void shed(Line<PendingCall> line, FlowControl flow, long now) {
    if (line.isEmpty() || !flow.isCrowded()) return;
    for (var call : line.oldest(place -> hasWaitedEnough(place.call, now)))
      call.route.shedIfOverdue(call, line, now);
  }

  /** The cluster's own calls are never shed, nor those that may have taken effect. */
  static boolean isDue(PendingCall call, LineName line, Responsiveness shard, long now) {
    return call.account != 0
        && call.attempts == 0
        && shard.millisSinceResumed(now) > CATCH_UP_MILLIS
        && (line == LineName.TURN || shard.millisSinceServed(now) < QUIET_MILLIS);
  }

  static Refusal refusal(LineName line) {
    return switch (line) {
      case LEADER -> Refusal.UNAVAILABLE;
      case TURN -> Refusal.NO_TURN;
      case CREDIT, ROOM -> Refusal.OVERLOADED;
    };
  }

  /** A long poll's client waits that much longer, and its retry would cost an entry in the log. */
  private static boolean hasWaitedEnough(PendingCall call, long now) {
    return now - call.startMillis > call.waitLeftMillis(call.startMillis) + MAX_QUEUED_MILLIS;
  }
}
