package com.tidewell.tideq.cluster.routing;

import com.tidewell.tideq.api.Call;
import com.tidewell.tideq.api.Request;
import com.tidewell.tideq.api.ShardTime;

/**
 * How long an attempt may take effect, in its shard's log time.
 *
 * <p>A dedup key is kept 15 s longer than promised, to cover calls under way. A deadline is counted
 * from a time that the shard has reported, never from an estimate, so it errs on the early side.
 */
final class Deadlines {
  static final long LIFE_MILLIS = 14_000;

  /** A replica's own estimate of log time may step back a little. */
  private static final long SLACK_MILLIS = 1_000;

  private Deadlines() {}

  static ShardTime of(ShardTime lastSeen, long ageMillis, Call<?> call) {
    long left = LIFE_MILLIS + waitMillis(call) - ageMillis;
    return new ShardTime(lastSeen.streamMillis() + left, lastSeen.stateMillis() + left);
  }

  /** False if it has passed, or was counted from the clock of a deposed leader that ran ahead. */
  static boolean isPlausible(Request request, ShardTime now) {

    long stream = request.deadline().streamMillis() - now.streamMillis();
    long state = request.deadline().stateMillis() - now.stateMillis();
    return Math.min(stream, state) >= 0
        && Math.max(stream, state) <= LIFE_MILLIS + SLACK_MILLIS + waitMillis(request.call());
  }

  static int waitMillis(Call<?> call) {
    return call instanceof Call.Receive receive ? receive.waitMillis() : 0;
  }
}
