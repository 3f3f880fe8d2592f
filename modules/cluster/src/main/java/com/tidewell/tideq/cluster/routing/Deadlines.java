package com.tidewell.tideq.cluster.routing;

import com.tidewell.tideq.api.Call;
import com.tidewell.tideq.api.Request;
import com.tidewell.tideq.api.ShardTime;
import com.tidewell.tideq.base.CallLimits;
import com.tidewell.tideq.base.ClusterClock;
import com.tidewell.tideq.queue.Engine;

/**
 * How long an attempt may take effect, in its shard's log time.
 *
 * <p>A deadline is counted from a time that the shard had reached before the call can have arrived:
 * one that it has reported, less the most that the call's age can have been by then. That age is by
 * the {@link ClusterClock}, which the report itself has brought up to date.
 */
final class Deadlines {

  private Deadlines() {}

  static ShardTime of(ShardTime lastSeen, long ageMillis, Call<?> call) {
    long life = call instanceof Call.Admit ? Engine.Courier.LIFE_MILLIS : CallLimits.LIFE_MILLIS;
    long left = life + waitMillis(call) - ageMillis;
    return new ShardTime(lastSeen.streamMillis() + left, lastSeen.stateMillis() + left);
  }

  /** False if it has passed, or was counted from the clock of a deposed leader that ran ahead. */
  static boolean isPlausible(Request request, ShardTime now) {

    long stream = request.deadline().streamMillis() - now.streamMillis();
    long state = request.deadline().stateMillis() - now.stateMillis();
    return Math.min(stream, state) >= 0
        && Math.max(stream, state) <= CallLimits.UNDER_WAY_MILLIS + waitMillis(request.call());
  }

  static int waitMillis(Call<?> call) {
    return call instanceof Call.Receive receive ? receive.waitMillis() : 0;
  }
}
