package com.tidewell.tideq.harness.stress;

import com.tidewell.tideq.harness.rig.Fabric;
import com.tidewell.tideq.harness.support.Wait;
import java.io.IOException;
import java.util.function.ToDoubleFunction;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "zone",
    showDefaultValues = true,
    description = "A zone is cut off from peers and clients, and returns.")
final class ZoneCut implements Case {
  /**
   * Leads are even once the zone has this much of its third, or of what it had if that was less.
   */
  private static final double EVEN = 0.85;

  @Option(names = "--zone")
  int zone = 3;

  @Option(names = "--seconds", description = "How long it is cut off.")
  int seconds = 40;

  @Option(names = "--after", description = "Seconds to go on after its return.")
  int afterSeconds = 40;

  @Override
  public void run(Stage stage, Findings findings) throws IOException {
    var nodes = stage.wire.nodes().stream().filter(node -> Fabric.zoneOf(node) == zone).toList();
    var trial = Trial.start(stage, nodes, "");
    stage.cluster.fabric().impair(nodes, Fabric.Conditions.CUT);
    Wait.seconds(seconds);
    long returnMillis = System.currentTimeMillis();
    stage.cluster.fabric().mend();
    Wait.seconds(afterSeconds);
    var seen = trial.finish();

    Timeline all = seen.toTheLast();
    int target = stage.settings.clients.targetMillis(500, 1000);
    findings.atMost("slowest in cut", all.until(returnMillis).healthyCalls().maxMillis(), target);
    findings.atMost("on return", all.from(returnMillis).healthyCalls().maxMillis(), target);
    double worst = seen.troubled().windows(5).mapToDouble(Timeline::goodput).min().orElse(0);
    findings.atLeast("worst 5 s % of rate", 100 * worst / stage.settings.rate(), 95);
    findings.atMost("healthy leaders accused", (double) trial.observer.accusations(), 0);
    ToDoubleFunction<Timeline> led = span -> nodes.stream().mapToDouble(span::percentLedBy).sum();
    double even = EVEN * Math.min(100.0 / Fabric.ZONES, led.applyAsDouble(seen.calm()));
    Timeline back = seen.troubled().from(returnMillis);
    findings.atMost(
        "s to even leads", back.secondsUntilAlways(2, span -> led.applyAsDouble(span) >= even), 30);
    findings.note("terms +%d, moves %d", trial.observer.newTerms(), trial.observer.shardsMoved());
    findings.note("%s", all.causes());
  }
}
