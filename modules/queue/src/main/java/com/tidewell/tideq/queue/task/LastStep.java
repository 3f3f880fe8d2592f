package com.tidewell.tideq.queue.task;

import com.tidewell.tideq.api.Call;
import com.tidewell.tideq.api.Hidden;
import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.base.Encodable;
import com.tidewell.tideq.base.Encoder;
import com.tidewell.tideq.base.Invariant;
import org.jspecify.annotations.Nullable;

/**
 * All that a part keeps of the steps that it has taken for move tasks.
 *
 * @param number no step up to this one begins any more moves
 * @param task the last that has begun moves here, to which all those under way belong
 * @param begun that task's moves, less those that have ended without arriving
 * @param isRefused whether a target has sent one of them back
 * @param start the latest at which some messages were hidden, which records keep their standing at
 */
record LastStep(long number, long task, long begun, boolean isRefused, @Nullable Hidden start)
    implements Encodable {
  static final LastStep NONE = new LastStep(0, 0, 0, false, null);

  boolean hasSpent(Call.MoveStep step) {
    return step.number() <= number;
  }

  long begunBy(long taskId) {
    return taskId == task ? begun : 0;
  }

  LastStep knowing(@Nullable Hidden other) {
    if (other == null || (start != null && start.revision() >= other.revision())) return this;
    return new LastStep(number, task, begun, isRefused, other);
  }

  LastStep spending(Call.MoveStep step, int moves) {
    if (moves == 0)
      return new LastStep(Math.max(number, step.number()), task, begun, isRefused, start)
          .knowing(step.hidden());
    Invariant.check(!hasSpent(step), "step %d began moves after step %d", step.number(), number);
    return new LastStep(step.number(), step.task(), begunBy(step.task()) + moves, false, start)
        .knowing(step.hidden());
  }

  LastStep withUnmade(long moves, boolean wereRefused) {
    return new LastStep(number, task, Math.max(0, begun - moves), isRefused || wereRefused, start);
  }

  @Override
  public void encode(Encoder out) {
    Hidden.encodeAfter(out.number(number).fixed64(task).number(begun), isRefused ? 1 : 0, start);
  }

  static LastStep decode(Decoder in) {
    long number = in.number();
    long task = in.fixed64();
    long begun = in.number();
    int last = in.u8();
    return new LastStep(number, task, begun, (last & 1) != 0, Hidden.decodeAfter(in, last));
  }
}
