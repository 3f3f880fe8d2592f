package com.tidewell.tideq.harness.stress;

import com.tidewell.tideq.harness.rig.NodeProcess;
import com.tidewell.tideq.harness.support.Wait;
import java.io.IOException;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The cases in which a backlog is removed beside the steady load, whose latency is judged. */
abstract class Backlog implements Case {
  private final String name = "backlog" + System.nanoTime();

  /** The options of {@code tideq bench} that say what the backlog holds. */
  abstract String contents();

  int parts(Stage stage) {
    return 1;
  }

  Generators generate(Stage stage, String options) throws IOException {
    return stage.generate(name, parts(stage), "--batch=10 --threads=2 " + options);
  }

  void fill(Stage stage) throws IOException {
    stage.offer("--rate=100");
    generate(stage, "--mode=fill " + contents()).await();
  }

  static void judge(Findings findings, Timeline calm, Timeline during, double mostTimes) {
    Latencies before = calm.healthyCalls();
    Latencies calls = during.healthyCalls();
    findings.atMost("p99", calls.p99Millis(), mostTimes * before.p99Millis());
    findings.note(
        "p50 from %.1f to %.1f, slowest %.0f",
        before.p50Millis(), calls.p50Millis(), calls.maxMillis());
  }

  @Command(
      name = "cold",
      showDefaultValues = true,
      description = "A backlog is drained from the disk.")
  static final class Cold extends Backlog {
    @Option(names = "--messages", description = "The backlog, of 4 KB each, on 1,000 queues.")
    int messages = 1_000_000;

    @Option(names = "--drain-rate", description = "Messages a second.")
    int rate = 20_000;

    @Override
    String contents() {
      return "--queues=1000 --body=random --messages=" + messages;
    }

    @Override
    public void run(Stage stage, Findings findings) throws IOException {
      fill(stage);
      for (NodeProcess node : stage.cluster.nodes()) node.data().dropFromPageCache();
      var trial = Trial.start(stage, List.of(), "");
      var drain =
          generate(stage, "--mode=drain --window=2048 --rate=%d %s".formatted(rate, contents()));
      drain.awaitStart();
      long startMillis = System.currentTimeMillis();
      drain.await();
      long endMillis = System.currentTimeMillis();
      var seen = trial.finish();

      findings.note("drained %.0f/s", messages * 1000.0 / (endMillis - startMillis));
      judge(findings, seen.calm(), seen.troubled().between(startMillis, endMillis), 2);
    }
  }

  @Command(name = "purge", showDefaultValues = true, description = "A deep queue is purged.")
  static final class Purge extends Backlog {
    @Option(names = "--messages", description = "Its depth, in messages of 64 bytes.")
    int messages = 20_000_000;

    @Option(names = "--seconds", description = "How long its neighbours are watched.")
    int seconds = 40;

    @Override
    String contents() {
      return "--queues=1 --size=64 --messages=" + messages;
    }

    @Override
    public void run(Stage stage, Findings findings) throws IOException {
      fill(stage);
      var trial = Trial.start(stage, List.of(), "");
      // A generator begins by purging what an earlier one of its name has left.
      generate(stage, "--mode=fill --queues=1 --messages=10").await();
      long purgedMillis = System.currentTimeMillis();
      Wait.seconds(seconds);
      var seen = trial.finish();

      judge(findings, seen.calm(), seen.troubled().from(purgedMillis), 1.5);
    }
  }

  @Command(
      name = "sweep",
      showDefaultValues = true,
      description = "The records of deleted messages are retired.")
  static final class Sweep extends Backlog {
    /** Records are retired this long after their deletes. */
    private static final int KEPT_MILLIS = 300_000;

    @Option(names = "--messages", description = "Of 64 bytes each, on 500 queues.")
    int messages = 50_000_000;

    @Override
    String contents() {
      return "--queues=500 --zipf=0 --size=64 --messages=" + messages;
    }

    @Override
    int parts(Stage stage) {
      return stage.trafficParts();
    }

    @Override
    public void run(Stage stage, Findings findings) throws IOException {
      fill(stage);
      Timeline calm = Trial.start(stage, List.of(), "").finish().calm();
      stage.offer("--rate=100");
      long firstDueMillis = System.currentTimeMillis() + KEPT_MILLIS;
      generate(stage, "--mode=drain " + contents()).await();
      long lastDueMillis = System.currentTimeMillis() + KEPT_MILLIS;
      var trial = Trial.start(stage, List.of(), "");
      Wait.millis(lastDueMillis - System.currentTimeMillis());

      judge(findings, calm, trial.finish().troubled().from(firstDueMillis), 1.5);
    }
  }
}
