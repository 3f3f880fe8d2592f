package com.tidewell.tideq.bench;

import com.tidewell.tideq.bench.SlowCalls.Phase;

/** One call's time, by phase. Each moment from its intended start belongs to exactly one. */
@SuppressWarnings("EnumOrdinal") // A map would box for each call.
final class Phases {
  private static final int COUNT = Phase.values().length;

  private final long[] nanos = new long[COUNT];
  private Phase current = Phase.LATE;
  private long sinceNanos;

  Phases(long dueNanos) {
    sinceNanos = dueNanos;
  }

  void enter(Phase next) {
    long now = System.nanoTime();
    nanos[current.ordinal()] += now - sinceNanos;
    sinceNanos = now;
    current = next;
  }

  /** The attempt's time in the node, if it got that far, counts as failed too. */
  void attemptFailed() {
    if (current == Phase.NODE) current = Phase.FAILED;
    else enter(Phase.FAILED);
  }

  void end() {
    enter(current);
  }

  long nanosIn(Phase phase) {
    return nanos[phase.ordinal()];
  }
}
