package com.tidewell.tideq.harness.stress;

import com.tidewell.tideq.harness.support.Wait;
import java.io.IOException;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "steady", showDefaultValues = true, description = "The steady load, with no fault.")
final class Steady implements Case {
  @Option(names = "--seconds")
  int seconds = 15;

  @Override
  public void run(Stage stage, Findings findings) throws IOException {
    var trial = Trial.start(stage, List.of(), "");
    Wait.seconds(seconds);
    Timeline seen = trial.finish().troubled();

    Latencies sends = seen.healthySends();
    findings.note(
        "%.0f/s, send p50 %.1f p99 %.1f max %.0f",
        seen.goodput(), sends.p50Millis(), sends.p99Millis(), sends.maxMillis());
    Timeline end = seen.from(seen.toMillis() - 5000);
    var led = stage.wire.nodes().stream().mapToDouble(end::percentLedBy).summaryStatistics();
    findings.atMost("busiest leader % of mean", 100 * led.getMax() / led.getAverage(), 115);
    findings.note("terms +%d", trial.observer.newTerms());
  }
}
