package com.tidewell.tideq.harness.stress;

import com.tidewell.tideq.harness.rig.Fabric;
import com.tidewell.tideq.harness.rig.NodeProcess;
import com.tidewell.tideq.harness.support.Wait;
import java.io.IOException;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** One node goes without warning, and comes back. */
@Command(showDefaultValues = true)
abstract class NodeLoss implements Case {
  @Option(names = "--node")
  int node = 2;

  @Option(names = "--seconds", description = "How long it is away.")
  int seconds = 8;

  @Option(names = "--after", description = "Seconds to go on once it is ready again.")
  int afterSeconds = 8;

  abstract int targetMillis(Clients clients);

  abstract void lose(NodeProcess victim, Fabric fabric) throws IOException;

  abstract void restore(NodeProcess victim, Fabric fabric) throws IOException;

  @Override
  public void run(Stage stage, Findings findings) throws IOException {
    var trial = Trial.start(stage, List.of(node), "");
    lose(stage.cluster.node(node), stage.cluster.fabric());
    Wait.seconds(seconds);
    long returnMillis = System.currentTimeMillis();
    restore(stage.cluster.node(node), stage.cluster.fabric());
    Wait.until("the node to be ready", () -> stage.wire.isReady(node));
    Wait.seconds(afterSeconds);
    var seen = trial.finish();

    Timeline all = seen.toTheLast();
    int target = targetMillis(stage.settings.clients);
    findings.atMost(
        "slowest while away", all.until(returnMillis).healthyCalls().maxMillis(), target);
    findings.atMost("on return", all.from(returnMillis).healthyCalls().maxMillis(), target);
    findings.note(
        "calm %.0f, through it %.0f",
        seen.calm().healthyCalls().maxMillis(), all.faultyCalls().maxMillis());
    findings.note("it led %.0f%%", seen.calm().percentLedBy(node));
    findings.note(
        "healthy leaders accused %d, terms +%d",
        trial.observer.accusations(), trial.observer.newTerms());
    findings.note("%s", all.causes());
  }

  @Command(name = "kill", description = "A node is killed, and started again.")
  static final class Kill extends NodeLoss {
    @Override
    int targetMillis(Clients clients) {
      return clients.targetMillis(250, 500);
    }

    @Override
    void lose(NodeProcess victim, Fabric fabric) {
      victim.kill();
    }

    @Override
    void restore(NodeProcess victim, Fabric fabric) throws IOException {
      victim.start();
    }
  }

  @Command(name = "pause", description = "A node is paused, and goes on.")
  static final class Pause extends NodeLoss {
    @Override
    int targetMillis(Clients clients) {
      return clients.targetMillis(500, 1000);
    }

    @Override
    void lose(NodeProcess victim, Fabric fabric) throws IOException {
      victim.pause();
    }

    @Override
    void restore(NodeProcess victim, Fabric fabric) throws IOException {
      victim.resume();
    }
  }

  @Command(
      name = "power",
      description = "A node dies and closes no connection, and is started again.")
  static final class Power extends NodeLoss {
    @Override
    int targetMillis(Clients clients) {
      return clients.targetMillis(500, 1000);
    }

    @Override
    void lose(NodeProcess victim, Fabric fabric) throws IOException {
      fabric.impair(List.of(victim.id()), Fabric.Conditions.CUT);
      victim.reboot();
    }

    @Override
    void restore(NodeProcess victim, Fabric fabric) throws IOException {
      fabric.mend();
      victim.start();
    }
  }
}
