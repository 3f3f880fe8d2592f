package com.tidewell.tideq.harness.stress;

import com.tidewell.tideq.harness.support.Wait;
import java.io.IOException;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** A flood is also a backlog: behind a full pool of connections, the nodes see the same. */
@Command(
    name = "flood",
    showDefaultValues = true,
    description = "A new tenant offers ten times the ceiling, beside the steady load.")
final class Flood implements Case {
  /** Its generator compiles its code and dials, on the cores of the others. */
  private static final int STARTING_SECONDS = 10;

  @Option(names = "--seconds")
  int seconds = 20;

  @Option(names = "--connections")
  int connections = 6_000;

  @Override
  public void run(Stage stage, Findings findings) throws IOException {
    Settings settings = stage.settings;
    // The steady load's largest tenants are not quiet: each takes as much of its node as the flood.
    stage.offer("--rate=" + settings.rate());
    Generators quiet =
        stage.generate(
            "quiet", 1, "--tenants=1 --queues=40 --zipf=0 --threads=1 --warmup=0s --rate=100");
    quiet.awaitStart();
    Wait.seconds(STARTING_SECONDS);
    var trial = Trial.start(stage, List.of(), "");
    Timeline calm = quiet.since(System.currentTimeMillis() - 1000L * settings.calmSeconds);
    Generators flood =
        stage.generate(
            "flood",
            1,
            "--tenants=1 --queues=200 --zipf=0 --threads=3 --warmup=0s --max-late=1s"
                + " --rate=%d --connections=%d".formatted(10 * settings.ceiling(), connections));
    flood.awaitStart();
    Wait.seconds(STARTING_SECONDS);
    long fromMillis = System.currentTimeMillis();
    Wait.seconds(seconds);
    double floods = flood.since(fromMillis).goodput();
    Timeline others = stage.traffic().since(fromMillis);
    Latencies beside = quiet.since(fromMillis).healthyCalls();
    flood.stop();
    quiet.stop();
    double calmMillis = trial.finish().calm().healthyCalls().p99Millis();

    findings.note(
        "flood %.0f/s, all together %.0f%% of ceiling",
        floods, 100 * (floods + others.goodput()) / settings.ceiling());
    findings.atLeast(
        "flood's % of what is spare", 100 * floods / (settings.ceiling() - settings.rate()), 80);
    findings.atLeast("others' % of their rate", 100 * others.goodput() / settings.rate(), 95);
    findings.atMost("quiet p99", beside.p99Millis(), 2 * calm.healthyCalls().p99Millis());
    findings.atMost("others' p99", others.healthyCalls().p99Millis(), 2 * calmMillis);
    findings.note("quiet p50 %.0f, others' %s", beside.p50Millis(), others.causes());
  }
}
