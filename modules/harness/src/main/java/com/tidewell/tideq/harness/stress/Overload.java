package com.tidewell.tideq.harness.stress;

import com.tidewell.tideq.harness.support.Wait;
import java.io.IOException;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "overload",
    showDefaultValues = true,
    description = "Clients offer more than the ceiling, and then the steady load again.")
final class Overload implements Case {
  @Option(names = "--times", description = "The offer, as a multiple of the ceiling.")
  double times = 2;

  @Option(names = "--timeout", description = "Seconds after which a client tries again.")
  int timeoutSeconds = 2;

  @Option(names = "--seconds")
  int seconds = 60;

  @Option(
      names = "--max-late",
      description = "Seconds that a send waits for a connection before it is dropped.")
  int maxLateSeconds = 5;

  @Option(names = "--after", description = "Seconds to go on at the steady load.")
  int afterSeconds = 30;

  @Override
  public void run(Stage stage, Findings findings) throws IOException {
    Settings settings = stage.settings;
    String clients = "--timeout=%ds --max-late=%ds".formatted(timeoutSeconds, maxLateSeconds);
    var trial = Trial.start(stage, List.of(), clients);
    stage.offer(clients + " --rate=" + Math.round(times * settings.ceiling()));
    Wait.seconds(seconds);
    stage.offer(clients + " --rate=" + settings.rate());
    long endMillis = System.currentTimeMillis();
    Wait.seconds(afterSeconds);
    var seen = trial.finish();

    Timeline during = seen.troubled().until(endMillis);
    findings.atLeast("goodput % of ceiling", 100 * during.goodput() / settings.ceiling(), 95);
    double worst = during.windows(5).mapToDouble(Timeline::goodput).min().orElse(0);
    findings.note("worst 5 s %.0f%%", 100 * worst / settings.ceiling());
    findings.atMost("leaders accused", (double) trial.observer.accusations(), 0);
    double normalMillis = 2 * seen.calm().healthyCalls().p99Millis();
    Timeline after = seen.troubled().from(endMillis);
    double cleared = after.secondsUntil(1, span -> span.backlog() < settings.rate() / 4);
    double normal = after.secondsUntil(3, span -> span.healthyCalls().p99Millis() <= normalMillis);
    findings.note("s to clear backlog %s", Findings.brief(cleared));
    findings.atMost(
        "then s to normal p99",
        Double.isInfinite(cleared) ? cleared : Math.max(0, normal - cleared),
        10);
    findings.atMost("new terms", (double) trial.observer.newTerms(), 0);
    findings.note("dials %d", during.sum(Timeline.Step::newConnections));
  }
}
