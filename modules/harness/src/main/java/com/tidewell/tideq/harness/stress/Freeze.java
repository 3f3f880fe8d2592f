package com.tidewell.tideq.harness.stress;

import com.tidewell.tideq.harness.support.Wait;
import java.io.IOException;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** There is no election and no catch-up, so whatever outlasts the stop is the backlog's doing. */
@Command(name = "freeze", showDefaultValues = true, description = "All nodes stop for a moment.")
final class Freeze implements Case {
  @Option(names = "--millis")
  int millis = 700;

  @Option(names = "--after", description = "Seconds to go on afterwards.")
  int afterSeconds = 10;

  @Override
  public void run(Stage stage, Findings findings) throws IOException {
    var trial = Trial.start(stage, List.of(), "");
    stage.cluster.freeze(millis);
    Wait.seconds(afterSeconds);
    var seen = trial.finish();

    Timeline all = seen.toTheLast();
    int target = stage.settings.clients.targetMillis(millis + 200, 2 * millis);
    findings.atMost("slowest", all.healthyCalls().maxMillis(), target);
    findings.note("calm %.0f", seen.calm().healthyCalls().maxMillis());
    findings.note("terms +%d, %s", trial.observer.newTerms(), all.causes());
  }
}
