package com.tidewell.tideq.bench;

import java.util.EnumMap;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;

/** Where slow sends and deletes spent their time. Any thread may add. */
final class SlowCalls {
  static final long SLOW_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** In a call's order. */
  enum Phase {
    /** Not yet begun: the generator was busy, or had all its calls under way. */
    LATE,
    /** Waiting for a free connection of a bounded pool. */
    POOL,
    /** Waiting for the generator's thread that dials. */
    DIALLER,
    /** TCP and TLS. */
    HANDSHAKE,
    /** In attempts that failed once they were written, and in the pauses after any. */
    FAILED,
    /** In the attempt that was answered. */
    NODE
  }

  /** The sums over {@code calls} calls. */
  record Sums(long calls, Map<Phase, Long> millis) {
    String text() {
      double total = Math.max(1, millis.values().stream().mapToLong(Long::longValue).sum());
      return millis.entrySet().stream()
          .map(each -> "%s %.0f%%".formatted(each.getKey(), 100 * each.getValue() / total))
          .collect(Collectors.joining(", ", "%,d: ".formatted(calls), ""))
          .toLowerCase(Locale.ROOT);
    }
  }

  private final Map<Phase, Long> nanos = new EnumMap<>(Phase.class);
  private long calls;

  synchronized void add(Phases call) {
    calls++;
    for (Phase phase : Phase.values()) nanos.merge(phase, call.nanosIn(phase), Long::sum);
  }

  /** What was added since the last time. */
  synchronized Sums take() {
    var millis = new EnumMap<Phase, Long>(Phase.class);
    nanos.forEach((phase, sum) -> millis.put(phase, TimeUnit.NANOSECONDS.toMillis(sum)));
    var sums = new Sums(calls, millis);
    nanos.clear();
    calls = 0;
    return sums;
  }
}
