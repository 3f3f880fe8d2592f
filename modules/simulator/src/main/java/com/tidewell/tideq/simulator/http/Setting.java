package com.tidewell.tideq.simulator.http;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/** Something that calls change, and the values that {@code CHANGES_HOLD} lets it have at a time. */
final class Setting<V> {
  private record Change<V>(Call call, V value) {}

  private final V initial;
  private final List<Change<V>> changes = new ArrayList<>();

  Setting(V initial) {
    this.initial = initial;
  }

  void note(Call call, V value) {
    changes.add(new Change<>(call, value));
  }

  /** Whether it can have had such a value at any moment of that span. */
  boolean mayBe(Predicate<V> wanted, long fromMillis, long toMillis) {
    // Whatever had settled before this change began is replaced.
    long replacedMillis =
        changes.stream()
            .filter(change -> change.call.acknowledgedMillis() < fromMillis)
            .mapToLong(change -> change.call.startMillis)
            .max()
            .orElse(-1);
    return (replacedMillis < 0 && wanted.test(initial))
        || changes.stream()
            .anyMatch(change ->
                wanted.test(change.value)
                    && change.call.startMillis <= toMillis
                    && change.call.settledMillis() > replacedMillis
                    && change.call.mostEffects() > 0);
  }

  boolean mustBe(Predicate<V> wanted, long fromMillis, long toMillis) {
    return !mayBe(wanted.negate(), fromMillis, toMillis);
  }
}
