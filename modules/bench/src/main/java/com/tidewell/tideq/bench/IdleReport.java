package com.tidewell.tideq.bench;

import java.util.List;
import java.util.Map;

/** What a cluster spends on queues that are only polled. */
record IdleReport(
    double seconds,
    int polls,
    long emptyReceives,
    long unexpectedMessages,
    double percentOfCorePerNode,
    Map<String, Long> failedAttempts)
    implements Report {
  @Override
  public List<String> lines() {
    return List.of(
        "%,d long polls for %.1f s: %.2f%% of a core a node"
            .formatted(polls, seconds, percentOfCorePerNode),
        "%,d empty receives, %,d unexpected messages, failed attempts: %s"
            .formatted(
                emptyReceives,
                unexpectedMessages,
                failedAttempts.isEmpty() ? "none" : failedAttempts));
  }

  @Override
  public boolean passed() {
    return unexpectedMessages == 0;
  }
}
