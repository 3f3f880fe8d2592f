package com.tidewell.tideq.harness.stress;

import com.tidewell.tideq.harness.rig.Fabric;
import com.tidewell.tideq.harness.rig.NodeProcess;
import com.tidewell.tideq.harness.support.Wait;
import java.io.IOException;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "rebuild",
    showDefaultValues = true,
    description = "A node loses its disk, and gets a backlog back from its peers.")
final class Rebuild implements Case {
  private static final int POLL_MILLIS = 500;

  @Option(names = "--node")
  int node = 2;

  @Option(names = "--messages", description = "The cluster's backlog, of 4 KB each.")
  int messages = 700_000;

  @Option(names = "--backlog-queues", description = "Queues that share the backlog.")
  int queues = 2_000;

  @Option(names = "--megabits", description = "Its link, both ways together, or 0 for no limit.")
  int megabits;

  @Option(names = "--seconds", description = "When to give up.")
  int seconds = 120;

  @Override
  public void run(Stage stage, Findings findings) throws IOException {
    stage.offer("--rate=" + stage.settings.rate());
    if (messages > 0) {
      String fill =
          "--mode=fill --batch=10 --body=random --messages=%d --queues=%d"
              .formatted(messages, queues);
      stage.generate("backlog" + System.currentTimeMillis(), 1, fill).await();
    }
    Fabric fabric = stage.cluster.fabric();
    if (megabits > 0) {
      fabric.impair(
          List.of(node), new Fabric.Conditions(stage.settings.roundTripMicros / 2, 0, megabits));
    }
    var trial = Trial.start(stage, List.of(node), "");
    NodeProcess victim = stage.cluster.node(node);
    victim.kill();
    victim.data().wipe();
    victim.start();
    long startMillis = System.currentTimeMillis();
    int witness = node % stage.settings.nodes + 1;
    Wait.until(
        "the node to answer its leaders",
        () -> stage.admin.statusFrom(witness).filter(all -> all.suspects(node) > 0).isPresent());
    long heardMillis = System.currentTimeMillis();
    boolean whole = false;
    while (!whole && System.currentTimeMillis() - heardMillis < seconds * 1000L) {
      Wait.millis(POLL_MILLIS);
      var suspects = stage.admin.statusFrom(witness).map(all -> all.suspects(node));
      stage.report.say("%d MB, %d groups to go", victim.data().sizeMb(), suspects.orElse(-1L));
      whole = suspects.filter(count -> count == 0).isPresent();
    }
    long wholeMillis = System.currentTimeMillis();
    var seen = trial.finish();
    if (megabits > 0) fabric.mend();

    double tookSeconds = (wholeMillis - heardMillis) / 1000.0;
    long gotMb = victim.data().sizeMb();
    findings.note("heard after %.1f s", (heardMillis - startMillis) / 1000.0);
    findings.atMost("s more to be whole", whole ? tookSeconds : Double.POSITIVE_INFINITY, seconds);
    findings.note("%d MB at %.0f MB/s", gotMb, gotMb / tookSeconds);
    if (megabits > 0)
      findings.atLeast("% of link", 100 * (gotMb << 23) / tookSeconds / (megabits * 1e6), 70);
    Latencies during = seen.troubled().between(heardMillis, wholeMillis).healthyCalls();
    findings.atMost("p99", during.p99Millis(), 2 * seen.calm().healthyCalls().p99Millis());
    findings.note("slowest %.0f", during.maxMillis());
  }
}
