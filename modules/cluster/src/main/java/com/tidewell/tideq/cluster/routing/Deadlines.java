package com.tidewell.tideq.cluster.routing;

import com.tidewell.tideq.api.CallKind;
import com.tidewell.tideq.base.CallLimits;
import com.tidewell.tideq.base.ClusterClock;
import com.tidewell.tideq.queue.Engine;

/**
 * How long an attempt may take effect, in its shard's log time plus the pauses of the shard's
 * leader.
 *
 * <p>A deadline is counted from a time that the shard had reached before the call can have arrived:
 * one that it has reported, less the most that the call's age can have been by then. That age is by
 * the {@link ClusterClock}, which the report itself has brought up to date.
 */
final class Deadlines {
  private Deadlines() {}

  static void set(Ask ask, LeaderCache lead, long ageMillis, CallKind kind, int waitMillis) {
    long life = kind.isMove() ? Engine.Courier.LIFE_MILLIS : CallLimits.LIFE_MILLIS;
    long left = life + waitMillis - ageMillis;
    ask.streamDeadlineMillis = lead.streamMillis + left;
    ask.stateDeadlineMillis = lead.stateMillis + left;
  }

  /** False if it has passed, or was counted from the clock of a deposed leader that ran ahead. */
  static boolean isPlausible(Ask ask, int waitMillis, Engine engine) {
    long stream = ask.streamDeadlineMillis - engine.streamMillis();
    long state = ask.stateDeadlineMillis - engine.stateMillis();
    return Math.min(stream, state) >= 0
        && Math.max(stream, state) <= CallLimits.UNDER_WAY_MILLIS + waitMillis;
  }
}
