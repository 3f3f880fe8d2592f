package com.tidewell.tideq.bench;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What publishing costs, and how soon the copies arrive.
 *
 * @param cpuMicrosPerCopy of all nodes, with the copy's share of its publish
 * @param publishToReceive null if the copies were received later
 */
record TopicReport(
    double subscribeSeconds,
    long copiesPerSecond,
    double cpuMicrosPerCopy,
    @Nullable Percentiles publish,
    @Nullable Percentiles publishToReceive,
    Map<String, Long> failedAttempts,
    Checks checks)
    implements Report {
  @Override
  public List<String> lines() {
    var lines = new ArrayList<String>();
    lines.add("subscribed in %.1f s".formatted(subscribeSeconds));
    lines.add(
        "%,d copies a second, %.1f us of the nodes' CPU for each"
            .formatted(copiesPerSecond, cpuMicrosPerCopy));
    lines.add(Percentiles.HEADING);
    if (publish != null) lines.add(publish.row("publish"));
    if (publishToReceive != null) lines.add(publishToReceive.row("publish to receive"));
    if (!failedAttempts.isEmpty()) lines.add("failed attempts: " + failedAttempts);
    lines.add(checks.line());
    return lines;
  }

  @Override
  public boolean passed() {
    return checks.passed();
  }
}
