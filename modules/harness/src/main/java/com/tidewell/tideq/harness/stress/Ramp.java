package com.tidewell.tideq.harness.stress;

import com.tidewell.tideq.harness.support.Wait;
import java.io.IOException;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "ramp",
    showDefaultValues = true,
    description = "The load climbs from nothing. As the first case, with --warm 0, on cold nodes.")
final class Ramp implements Case {
  private static final int STEPS_A_SECOND = 4;

  @Option(names = "--seconds")
  int seconds = 19;

  @Option(names = "--after", description = "Seconds to go on at the steady load.")
  int afterSeconds = 15;

  @Override
  public void run(Stage stage, Findings findings) throws IOException {
    stage.offer("--rate=" + Stage.TRICKLE);
    var trial = new Trial(stage, List.of(), 0);
    int steps = seconds * STEPS_A_SECOND;
    for (int step = 1; step <= steps; step++) {
      stage.offer("--rate=" + Math.max(Stage.TRICKLE, stage.settings.rate() * step / steps));
      Wait.millis(1000 / STEPS_A_SECOND);
    }
    Wait.seconds(afterSeconds);
    Timeline all = trial.finish().toTheLast();

    int target = stage.settings.clients.targetMillis(250, 1000);
    findings.atMost("slowest", all.healthyCalls().maxMillis(), target);
    findings.note("terms +%d, %s", trial.observer.newTerms(), all.causes());
  }
}
