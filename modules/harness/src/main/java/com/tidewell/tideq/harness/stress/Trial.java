package com.tidewell.tideq.harness.stress;

import com.google.common.base.Joiner;
import com.tidewell.tideq.harness.support.Wait;
import java.io.IOException;
import java.util.List;
import java.util.stream.Collectors;

/**
 * The steady load around one fault: it settles, runs calmly for a while, and then meets the fault.
 */
final class Trial {
  private static final int IDLE_CONNECTIONS_A_NODE = 400;

  final Observer observer;

  private final Stage stage;
  private final long calmMillis;
  private final long faultMillis;

  /**
   * What clients saw.
   *
   * @param troubled from the end of the calm until the trial was finished
   * @param toTheLast the same, and on until the backlog had gone
   */
  record Seen(Timeline calm, Timeline troubled, Timeline toTheLast) {}

  /**
   * Returns when it is time for the fault. The options are further ones for {@link Stage#offer}.
   */
  static Trial start(Stage stage, List<Integer> faulty, String options) throws IOException {
    String named = faulty.isEmpty() ? "" : "--faulty=" + Joiner.on(',').join(faulty);
    String offer = "--rate=%d %s %s".formatted(stage.settings.rate(), named, options);
    // The connections that an earlier stall has left would hide this one's.
    stage.offer(offer + " --keep-idle=" + IDLE_CONNECTIONS_A_NODE / stage.trafficParts());
    settle(stage);
    Wait.seconds(1);
    stage.offer(offer);
    return new Trial(stage, faulty, stage.settings.calmSeconds);
  }

  Trial(Stage stage, List<Integer> faulty, int calmSeconds) throws IOException {
    this.stage = stage;
    settle(stage);
    Wait.seconds(stage.settings.restSeconds);
    observer = new Observer(stage, faulty);
    calmMillis = System.currentTimeMillis();
    Wait.seconds(calmSeconds);
    faultMillis = System.currentTimeMillis();
  }

  private static void settle(Stage stage) throws IOException {
    if (!stage.settles(Stage.SETTLING_SECONDS))
      stage.report.say("WARNING: the backlog has not gone");
  }

  /** Prints a row for each second. The load goes on. */
  Seen finish() throws IOException {
    long endMillis = System.currentTimeMillis();
    observer.close();
    settle(stage);
    Timeline all = stage.traffic().since(calmMillis);
    IO.println(
        "   s goodput backlog    p50    p99    max faulty   late failed  dials | shards led | % of calls led | % CPU: nodes | network, generators, balancer");
    all.between(calmMillis, endMillis).windows(1).map(this::row).forEach(IO::println);
    stage.report.say("%d shards had a replica on the move", observer.shardsMoved());
    return new Seen(
        all.between(calmMillis, faultMillis),
        all.between(faultMillis, endMillis),
        all.from(faultMillis));
  }

  private String row(Timeline second) {
    Latencies calls = second.healthyCalls();
    return "%4d %7.0f %7d %6.1f %6.0f %6.0f %6.0f %6.0f %6d %6d | %s | %s | %s"
        .formatted(
            Math.round((second.toMillis() - faultMillis) / 1000.0),
            second.goodput(),
            second.backlog(),
            calls.p50Millis(),
            calls.p99Millis(),
            calls.maxMillis(),
            second.faultyCalls().maxMillis(),
            second.lateStartMillis(),
            second.sum(Timeline.Step::failedAttempts),
            second.sum(Timeline.Step::newConnections),
            Joiner.on(' ').join(observer.leadsAt(second.toMillis())),
            stage.wire.nodes().stream()
                .map(node -> "%2.0f".formatted(second.percentLedBy(node)))
                .collect(Collectors.joining(" ")),
            observer.cpuAt(second.toMillis()));
  }
}
