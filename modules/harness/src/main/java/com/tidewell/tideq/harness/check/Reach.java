package com.tidewell.tideq.harness.check;

import com.tidewell.tideq.harness.history.Call;
import java.util.List;
import java.util.function.LongFunction;
import java.util.function.Predicate;

/**
 * What a tester that calls shards in a gateway's place knows of its receives.
 *
 * @param asksOnePart whether a receive went to one of several parts
 * @param handedBack by key, the receives whose deliveries were undone, which no count shows
 * @param damagedNanos when stored bodies may have been damaged, which takes a moment to repair
 */
public record Reach(
    Predicate<Call> asksOnePart, LongFunction<List<Call>> handedBack, List<Long> damagedNanos) {
  static final Reach WHOLE = new Reach(_ -> false, _ -> List.of(), List.of());

  /** Until when a body that was sent at that time could surely be read. */
  long soundUntil(long sentNanos) {
    return damagedNanos.stream().filter(at -> at >= sentNanos).findFirst().orElse(Call.NEVER);
  }
}
