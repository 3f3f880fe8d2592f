package com.tidewell.tideq.harness;

import static java.util.Objects.requireNonNullElse;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.tidewell.tideq.client.ClusterFile;
import com.tidewell.tideq.harness.check.Checker;
import com.tidewell.tideq.harness.check.Isolation;
import com.tidewell.tideq.harness.check.Verdict;
import com.tidewell.tideq.harness.load.Protocol;
import com.tidewell.tideq.harness.load.Recording;
import com.tidewell.tideq.harness.scenario.Options;
import com.tidewell.tideq.harness.scenario.Scenario;
import com.tidewell.tideq.harness.support.Report;
import com.tidewell.tideq.harness.support.Wait;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.ScopeType;
import picocli.CommandLine.Spec;

/** The command line. Its exit status is 0 if every promise held, and 1 if not. */
@Command(
    name = "faults",
    description = "Runs scenarios on real processes, and checks what their clients saw.",
    sortOptions = false,
    subcommands = StormCommand.class)
@SuppressWarnings({"NullAway.Init", "FieldCanBeFinal"}) // picocli sets the fields
public final class Faults implements Callable<Integer> {
  @Spec private CommandSpec spec;

  @Parameters(paramLabel = "SCENARIO", description = "Any of: ${COMPLETION-CANDIDATES}.")
  private List<Scenario> scenarios = List.of();

  @Option(names = "--small", description = "Use the sizes that the test suite uses.")
  private boolean small;

  @Option(names = "--seed", description = "Chooses the faults. Default: a new one.")
  private long seed = ThreadLocalRandom.current().nextLong(1_000_000);

  @Option(
      names = "--seconds",
      description = "How long random and forward go on (${DEFAULT-VALUE}).")
  private int seconds = 120;

  @Option(names = "--nodes", description = "How many nodes random has (${DEFAULT-VALUE}).")
  private int nodes = 3;

  @Option(
      names = "--protocol",
      scope = ScopeType.INHERIT,
      description = "What the recorded clients speak: http1 (the default) or http2.")
  private Protocol protocol = Protocol.HTTP1;

  @Option(names = "--dir", description = "Where each run makes its folder (${DEFAULT-VALUE}).")
  private Path dir = Path.of(System.getProperty("java.io.tmpdir"));

  @Option(names = "--keep", description = "Keep the folder even if the run passes.")
  private boolean keep;

  @Option(
      names = {"-h", "--help"},
      usageHelp = true,
      scope = ScopeType.INHERIT,
      description = "Show this help.")
  boolean help;

  public static void main(String[] args) {
    var command = new CommandLine(new Faults());
    command.setCaseInsensitiveEnumValuesAllowed(true);
    command.registerConverter(Isolation.class, Isolation::parse);
    command.setExecutionExceptionHandler((e, _, _) -> {
      System.err.println("faults: " + e);
      return 1;
    });
    System.exit(command.execute(args));
  }

  @Override
  public Integer call() throws IOException {
    if (scenarios.isEmpty()) {
      throw new ParameterException(spec.commandLine(), "Name a scenario or a command.");
    }
    int status = 0;
    for (Scenario scenario : scenarios) {
      Path runDir =
          Files.createTempDirectory(Files.createDirectories(dir), scenario + "-").toAbsolutePath();
      var report = new Report(IO::println);
      scenario.run(new Options(runDir, small, seed, seconds, nodes, protocol), report);
      boolean passed = report.failures().isEmpty();
      if (passed && !keep) {
        MoreFiles.deleteRecursively(runDir, RecursiveDeleteOption.ALLOW_INSECURE);
      }
      report.say(
          "%s %s", scenario, passed ? "PASSED" : "FAILED; its logs and history are in " + runDir);
      status |= passed ? 0 : 1;
    }
    return status;
  }

  @Command(
      description =
          "Records mixed traffic on a running cluster while you make the faults. When the time is"
              + " up it waits for the cluster to serve, drains its queues and checks.")
  int record(
      @Option(
              names = "--cluster",
              required = true,
              paramLabel = "FILE",
              description = "A cluster.json with the admin key.")
          Path clusterFile,
      @Option(
              names = "--out",
              required = true,
              paramLabel = "FILE",
              description = "The history to write.")
          Path historyFile,
      @Option(
              names = "--seconds",
              defaultValue = "60",
              paramLabel = "N",
              description = "How long (${DEFAULT-VALUE}).")
          int duration,
      @Option(
              names = "--rate",
              defaultValue = "500",
              paramLabel = "N",
              description = "Sends a second (${DEFAULT-VALUE}).")
          int rate)
      throws IOException {
    var report = new Report(IO::println);
    try (var recording =
        new Recording(ClusterFile.read(clusterFile), protocol, historyFile, report)) {
      recording.startMixedTraffic(rate);
      report.say("recording");
      for (int second = 0; second < duration; second++) {
        long before = recording.client().deleted();
        Wait.seconds(1);
        report.say("%d deletes", recording.client().deleted() - before);
      }
      recording.drain();
    }
    return check(historyFile, List.of()) | (report.failures().isEmpty() ? 0 : 1);
  }

  @Command(description = "Checks a history that was recorded earlier.")
  int check(
      @Parameters(paramLabel = "FILE") Path historyFile,
      @Option(
              names = "--isolated",
              paramLabel = "NODE:FROM-TO",
              description =
                  "This node, and no other, was cut off from the nodes or paused throughout these seconds of the recording. It must not have answered, and the others must have. May be repeated.")
          @Nullable List<Isolation> isolations)
      throws IOException {
    Verdict verdict = Checker.check(historyFile, requireNonNullElse(isolations, List.of()));
    IO.println(verdict);
    return verdict.passed() ? 0 : 1;
  }
}
