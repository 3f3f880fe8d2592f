package com.tidewell.tideq.harness.stress;

import com.tidewell.tideq.harness.support.Report;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Collectors;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ScopeType;

/**
 * The command line. A missed target is a result: only a failed check or run makes it exit with 1.
 */
@Command(
    name = "stress",
    description =
        "Measures a cluster under faults and overload. Cases run in turn, on one cluster.",
    sortOptions = false,
    subcommandsRepeatable = true,
    subcommands = {
      Ceiling.class,
      Steady.class,
      Ramp.class,
      Freeze.class,
      NodeLoss.Kill.class,
      NodeLoss.Pause.class,
      NodeLoss.Power.class,
      RollingRestart.class,
      ZoneCut.class,
      Backlog.Cold.class,
      Backlog.Purge.class,
      Backlog.Sweep.class,
      Rebuild.class,
      Overload.class,
      Flood.class,
      Herd.class,
      SlowNode.Cpu.class,
      SlowNode.Disk.class,
      SlowNode.Delay.class,
      SlowNode.Narrow.class,
      SlowNode.Loss.class
    })
public final class Stress {
  @Mixin final Settings settings = new Settings();

  @Option(
      names = {"-h", "--help"},
      usageHelp = true,
      scope = ScopeType.INHERIT,
      description = "Show this help.")
  boolean help;

  public static void main(String[] args) {
    var stress = new Stress();
    System.exit(
        new CommandLine(stress)
            .setCaseInsensitiveEnumValuesAllowed(true)
            .setExecutionStrategy(stress::run)
            .execute(args));
  }

  private int run(CommandLine.ParseResult parsed) {
    if (CommandLine.printHelpIfRequested(parsed)) return 0;
    if (!parsed.hasSubcommand()) {
      throw new ParameterException(parsed.commandSpec().commandLine(), "Name a case.");
    }
    var report = new Report(IO::println);
    var results = new CopyOnWriteArrayList<String>();
    var cutShort = new Thread(() -> print(results, "UNFINISHED: it was stopped."));
    Runtime.getRuntime().addShutdownHook(cutShort);
    String ending;
    try (var stage = new Stage(settings, report)) {
      stage.warmUp();
      for (var chosen : parsed.subcommands()) {
        report.say("case %s", title(chosen));
        results.add(title(chosen) + ": " + stage.run((Case) chosen.commandSpec().userObject()));
        report.say("%s", results.getLast());
      }
      ending = stage.check();
    } catch (IOException | RuntimeException e) {
      report.fail(e);
      ending = "UNFINISHED: " + report.failures().getFirst().lines().findFirst().orElse("");
    }
    Runtime.getRuntime().removeShutdownHook(cutShort);
    print(results, ending);
    return report.failures().isEmpty() ? 0 : 1;
  }

  private static void print(List<String> results, String ending) {
    IO.println("\nResults. Times are in ms, and of calls through healthy nodes, unless named.");
    results.forEach(IO::println);
    IO.println(ending);
  }

  private static String title(CommandLine.ParseResult chosen) {
    return chosen.matchedOptions().stream()
        .map(option -> " " + option.longestName().substring(2) + "=" + option.getValue())
        .collect(Collectors.joining("", chosen.commandSpec().name(), ""));
  }
}
