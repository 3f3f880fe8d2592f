package com.tidewell.tideq.bench;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The result of a run, a fill or a drain. Rates, CPU and latencies leave the warm-up out; counts
 * and checks cover every message. docs/internals/benchmarking.md explains each member.
 */
record LoadReport(
    double seconds,
    long offeredPerSecond,
    long messagesPerSecond,
    long backlogGrowthPerSecond,
    @Nullable Percentiles sendMillis,
    @Nullable Percentiles sendToReceiveMillis,
    @Nullable Percentiles deleteMillis,
    @Nullable Percentiles lateStartMillis,
    double longestStallMillis,
    SlowCalls.Sums slowCalls,
    Cpu serverCpu,
    Cpu generatorCpu,
    Counts counts,
    Map<String, Long> failedAttempts,
    Checks checks)
    implements Report {

  record Cpu(double cores, double microsPerMessage) {
    static Cpu of(long millis, double seconds, double messages) {
      return new Cpu(
          Math.round(millis / seconds / 10) / 100.0,
          messages == 0 ? 0 : Math.round(millis * 1e4 / messages) / 10.0);
    }

    String text() {
      return "%,.1f us a message, %.2f cores".formatted(microsPerMessage, cores);
    }
  }

  record Counts(
      long messages,
      long unsent,
      long abandonedSends,
      long receives,
      long emptyReceives,
      long expiredDeliveries,
      long callsPastSdkAttempts,
      long forwardedCalls,
      long idBalance) {}

  @Override
  public boolean passed() {
    return checks.passed();
  }

  @Override
  public List<String> lines() {
    var lines = new ArrayList<String>();
    String offered =
        offeredPerSecond == 0 ? "closed loop" : "%,d offered".formatted(offeredPerSecond);
    lines.add(
        line(
            "rate",
            "%,d messages/s over %.1f s (%s)".formatted(messagesPerSecond, seconds, offered)));
    lines.add(line("server CPU", serverCpu.text()));
    lines.add(line("generator CPU", generatorCpu.text()));
    lines.add(Percentiles.HEADING);
    addRow(lines, "  send", sendMillis);
    addRow(lines, "  send to receive", sendToReceiveMillis);
    addRow(lines, "  delete", deleteMillis);
    addRow(lines, "  late start", lateStartMillis);
    lines.add(line("longest stall", "%,.1f ms".formatted(longestStallMillis)));
    if (slowCalls.calls() > 0) lines.add(line("calls over 100 ms", slowCalls.text()));
    lines.add(
        line(
            "backlog growth",
            "%,d messages/s, %,d unsent at the end, %,d abandoned"
                .formatted(backlogGrowthPerSecond, counts.unsent(), counts.abandonedSends())));
    lines.add(
        line(
            "receives",
            "%,d, of which %,d empty; %,d deliveries expired"
                .formatted(counts.receives(), counts.emptyReceives(), counts.expiredDeliveries())));
    lines.add(
        line(
            "failed attempts",
            failedAttempts.isEmpty()
                ? "none"
                : "%s; %,d calls needed over %d"
                    .formatted(
                        failedAttempts, counts.callsPastSdkAttempts(), Troubles.SDK_ATTEMPTS)));
    lines.add(line("checks", "%,d messages %s".formatted(counts.messages(), checks.line())));
    return lines;
  }

  private static void addRow(List<String> lines, String name, @Nullable Percentiles millis) {
    if (millis != null) {
      lines.add(millis.row(name));
    }
  }

  private static String line(String name, String value) {
    return "%-24s %s".formatted(name, value);
  }
}
