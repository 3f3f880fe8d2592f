package com.tidewell.tideq.harness.stress;

import com.tidewell.tideq.harness.support.Wait;
import java.io.IOException;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "ceiling",
    showDefaultValues = true,
    description = "Finds the highest rate, in a closed loop.")
final class Ceiling implements Case {
  @Option(names = "--seconds")
  int seconds = 15;

  @Option(names = "--window", description = "Messages under way for each node.")
  int window = 400;

  @Override
  public void run(Stage stage, Findings findings) throws IOException {
    stage.offer("--window=" + window * stage.settings.nodes / stage.trafficParts());
    var trial = new Trial(stage, List.of(), 0);
    Wait.seconds(seconds);
    Timeline seen = trial.finish().troubled();

    if (stage.settings.ceiling == 0) stage.settings.ceiling = Math.round(seen.goodput());
    Latencies sends = seen.healthySends();
    findings.note(
        "%.0f/s, send p50 %.1f p99 %.1f", seen.goodput(), sends.p50Millis(), sends.p99Millis());
    findings.note("terms +%d", trial.observer.newTerms());
  }
}
