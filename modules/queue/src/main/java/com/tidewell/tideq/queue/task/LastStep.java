package com.tidewell.tideq.queue.task;

import com.tidewell.tideq.api.Call;
import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encodable;
import com.tidewell.tideq.base.Encoder;
import com.tidewell.tideq.base.Invariant;

/**
 * All that a part keeps of the steps that it has taken for move tasks.
 *
 * @param number no step up to this one begins any more moves
 * @param task the last that has begun moves here, to which all those under way belong
 * @param begun that task's moves, less those that have ended without arriving
 * @param isRefused whether a target has sent one of them back
 */
record LastStep(long number, long task, long begun, boolean isRefused) implements Encodable {
  static final LastStep NONE = new LastStep(0, 0, 0, false);

  boolean hasSpent(Call.MoveStep step) {
    return step.number() <= number;
  }

  long begunBy(long taskId) {
    return taskId == task ? begun : 0;
  }

  LastStep spending(Call.MoveStep step, int moves) {
    if (moves == 0) return new LastStep(Math.max(number, step.number()), task, begun, isRefused);
    Invariant.check(!hasSpent(step), "step %d began moves after step %d", step.number(), number);
    return new LastStep(step.number(), step.task(), begunBy(step.task()) + moves, false);
  }

  LastStep withUnmade(long moves, boolean wereRefused) {
    return new LastStep(number, task, Math.max(0, begun - moves), isRefused || wereRefused);
  }

  @Override
  public void encode(Encoder out) {
    out.number(number).fixed64(task).number(begun).bool(isRefused);
  }

  static LastStep decode(Decoder in) {
    return new LastStep(in.number(), in.fixed64(), in.number(), in.bool());
  }
}
