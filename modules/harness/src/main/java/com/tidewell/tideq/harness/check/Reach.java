package com.tidewell.tideq.harness.check;

import com.tidewell.tideq.harness.history.Call;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.function.LongFunction;
import java.util.function.Predicate;

/**
 * What a tester that calls shards in a gateway's place knows of its receives.
 *
 * @param asksOnePart whether a receive went to one of several parts
 * @param handedBack by key, the receives whose deliveries were undone, which no count shows
 * @param mayBeDamaged whether a body that was sent at that time may be so during that receive
 */
public record Reach(
    Predicate<Call> asksOnePart,
    LongFunction<List<Call>> handedBack,
    BiPredicate<Long, Call> mayBeDamaged) {
  static final Reach WHOLE = new Reach(_ -> false, _ -> List.of(), (_, _) -> false);
}
