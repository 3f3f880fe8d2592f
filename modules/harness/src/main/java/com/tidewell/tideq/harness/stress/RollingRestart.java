package com.tidewell.tideq.harness.stress;

import com.tidewell.tideq.harness.rig.NodeProcess;
import com.tidewell.tideq.harness.support.Wait;
import java.io.IOException;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** No node counts as faulty here: a planned stop must not hurt its own clients either. */
@Command(
    name = "restart",
    showDefaultValues = true,
    description = "Nodes are stopped and started in turn.")
final class RollingRestart implements Case {
  @Option(names = "--count", description = "The most nodes to restart.")
  int count = 9;

  @Option(names = "--after", description = "Seconds to go on once the last is ready.")
  int afterSeconds = 5;

  @Override
  public void run(Stage stage, Findings findings) throws IOException {
    var trial = Trial.start(stage, List.of(), "");
    for (NodeProcess node : stage.cluster.nodes().stream().limit(count).toList()) {
      stage.admin.awaitCanStop(node.id());
      node.stop();
      node.start();
      Wait.until("the node to be ready", () -> stage.wire.isReady(node.id()));
    }
    Wait.seconds(afterSeconds);
    var seen = trial.finish();

    Latencies calls = seen.toTheLast().healthyCalls();
    findings.atMost("slowest", calls.maxMillis(), stage.settings.clients.targetMillis(150, 300));
    findings.atMost(
        "failed attempts", (double) seen.toTheLast().sum(Timeline.Step::failedAttempts), 0);
    Latencies calm = seen.calm().healthyCalls();
    findings.note(
        "p99 %.0f, calm p99 %.0f max %.0f", calls.p99Millis(), calm.p99Millis(), calm.maxMillis());
    findings.note(
        "leaders accused %d, terms +%d", trial.observer.accusations(), trial.observer.newTerms());
    findings.note("%s", seen.toTheLast().causes());
  }
}
