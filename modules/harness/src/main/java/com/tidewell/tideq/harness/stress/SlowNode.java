package com.tidewell.tideq.harness.stress;

import com.tidewell.tideq.harness.rig.CpuThief;
import com.tidewell.tideq.harness.rig.Fabric;
import com.tidewell.tideq.harness.rig.NodeProcess;
import com.tidewell.tideq.harness.support.Wait;
import java.io.Closeable;
import java.io.IOException;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** One node goes on working, but badly. */
@Command(showDefaultValues = true)
abstract class SlowNode implements Case {
  private static final int GRACE_SECONDS = 5;

  @Option(names = "--node")
  int node = 2;

  @Option(names = "--seconds", description = "How long it is slow.")
  int seconds = 25;

  @Option(names = "--after", description = "Seconds to go on once it is mended.")
  int afterSeconds = 20;

  /** Returns what mends it. */
  abstract Closeable slow(NodeProcess victim, Fabric fabric) throws IOException;

  @Override
  public void run(Stage stage, Findings findings) throws IOException {
    var trial = Trial.start(stage, List.of(node), "");
    int health;
    try (var _ = slow(stage.cluster.node(node), stage.cluster.fabric())) {
      Wait.seconds(GRACE_SECONDS);
      health = stage.wire.statusOf(node, "/health/ready?spare=slow");
      Wait.seconds(seconds - GRACE_SECONDS);
    }
    long mendedMillis = System.currentTimeMillis();
    Wait.seconds(afterSeconds);
    var seen = trial.finish();

    Timeline slow = seen.troubled().until(mendedMillis);
    Timeline settled = slow.from(slow.fromMillis() + GRACE_SECONDS * 1000);
    findings.atMost(
        "p99 after 5 s",
        settled.healthyCalls().p99Millis(),
        2 * seen.calm().healthyCalls().p99Millis());
    findings.note("slowest %.0f", seen.toTheLast().healthyCalls().maxMillis());
    Timeline end = seen.troubled().from(seen.troubled().toMillis() - 1000);
    findings.note(
        "it led %.0f%% then %.1f%% at last %.0f%%",
        seen.calm().percentLedBy(node), settled.percentLedBy(node), end.percentLedBy(node));
    findings.atMost("leads regained", trial.observer.leadsGained(node, settled), 0);
    findings.note("balancers get %d%s", health, health == 200 ? " MISS" : "");
    findings.note("goodput %.0f%%", 100 * settled.goodput() / stage.settings.rate());
    findings.note(
        "healthy leaders accused %d, terms +%d",
        trial.observer.accusations(), trial.observer.newTerms());
  }

  private static Closeable impair(NodeProcess victim, Fabric fabric, Fabric.Conditions conditions)
      throws IOException {
    fabric.impair(List.of(victim.id()), conditions);
    return fabric::mend;
  }

  @Command(name = "slow-cpu", description = "A node gets only a part of its CPU.")
  static final class Cpu extends SlowNode {
    @Option(names = "--percent", description = "What it is left with.")
    int percent = 25;

    @Override
    Closeable slow(NodeProcess victim, Fabric fabric) {
      return new CpuThief(victim, percent)::close;
    }
  }

  @Command(name = "slow-disk", description = "A node's syncs take longer.")
  static final class Disk extends SlowNode {
    @Option(names = "--millis")
    int millis = 50;

    @Override
    Closeable slow(NodeProcess victim, Fabric fabric) {
      victim.slowDisk(millis);
      return victim::mendDisk;
    }
  }

  @Command(name = "slow-net", description = "A node's packets are delayed.")
  static final class Delay extends SlowNode {
    @Option(names = "--millis", description = "Each way.")
    int millis = 20;

    @Override
    Closeable slow(NodeProcess victim, Fabric fabric) throws IOException {
      return impair(victim, fabric, new Fabric.Conditions(millis * 1000, 0, 0));
    }
  }

  @Command(name = "narrow-net", description = "A node's link carries less.")
  static final class Narrow extends SlowNode {
    @Option(names = "--megabits", description = "Both ways together.")
    int megabits = 100;

    @Override
    Closeable slow(NodeProcess victim, Fabric fabric) throws IOException {
      return impair(victim, fabric, new Fabric.Conditions(1000, 0, megabits));
    }
  }

  @Command(name = "lossy-net", description = "Some of a node's packets are lost.")
  static final class Loss extends SlowNode {
    @Option(names = "--percent", description = "Each way.")
    double percent = 5;

    @Override
    Closeable slow(NodeProcess victim, Fabric fabric) throws IOException {
      return impair(victim, fabric, new Fabric.Conditions(1000, percent, 0));
    }
  }
}
