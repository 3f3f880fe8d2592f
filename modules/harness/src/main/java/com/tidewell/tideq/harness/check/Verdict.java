package com.tidewell.tideq.harness.check;

import com.tidewell.tideq.harness.history.Call;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Supplier;

/** What a check found: the promises broken, with examples, and how much evidence it weighed. */
public final class Verdict {
  private static final int EXAMPLES_PER_PROMISE = 5;

  private final Map<Promise, Long> violations = new EnumMap<>(Promise.class);
  private final Map<Promise, List<String>> examples = new EnumMap<>(Promise.class);
  private final Map<String, Long> evidence = new TreeMap<>();

  Verdict() {}

  public boolean passed() {
    return violations.isEmpty();
  }

  public Set<Promise> broken() {
    return Collections.unmodifiableSet(violations.keySet());
  }

  /** How often each kind of call and outcome occurred. A pass means little if these are low. */
  public Map<String, Long> evidence() {
    return Collections.unmodifiableMap(evidence);
  }

  synchronized void report(Promise promise, Supplier<String> example) {
    violations.merge(promise, 1L, Long::sum);
    List<String> kept = examples.computeIfAbsent(promise, _ -> new ArrayList<>());
    if (kept.size() < EXAMPLES_PER_PROMISE) {
      kept.add(example.get());
    }
  }

  synchronized void weighed(String what, long times) {
    if (times > 0) {
      evidence.merge(what, times, Long::sum);
    }
  }

  static String seconds(long nanos) {
    return nanos == Call.NEVER ? "never" : "%.4f s".formatted(nanos / 1e9);
  }

  @Override
  public String toString() {
    var text = new StringBuilder("checked: ").append(evidence);
    violations.forEach((promise, times) -> {
      text.append("\nVIOLATED %s, %d times".formatted(promise, times));
      examples.getOrDefault(promise, List.of()).forEach(e -> text.append("\n  ").append(e));
    });
    return passed() ? text + "\nno violation" : text.toString();
  }
}
