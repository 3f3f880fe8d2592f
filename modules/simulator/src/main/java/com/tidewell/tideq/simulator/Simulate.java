package com.tidewell.tideq.simulator;

import com.tidewell.tideq.simulator.world.World;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.TypeConversionException;

/** The command behind {@code bin/simulate}. */
@Command(
    name = "simulate",
    description = "Runs whole clusters under seeded faults, and checks the promises.",
    footer = "Exits with 1 if a seed fails.")
public final class Simulate implements Callable<Integer> {
  private record Range(long first, long last) {
    private static final Pattern FORM = Pattern.compile("(\\d+)\\.\\.(\\d+)");

    static Range parse(String text) {
      var parts = FORM.matcher(text);
      if (parts.matches()) {
        var range = new Range(Long.parseLong(parts.group(1)), Long.parseLong(parts.group(2)));
        if (range.first <= range.last) return range;
      }
      throw new TypeConversionException("expected a rising range, such as 1..1000");
    }
  }

  private static final class Seeds {
    @Option(
        names = "--seed",
        paramLabel = "N",
        description = "Replay one seed, and print its trace.")
    long one;

    @Option(
        names = "--seeds",
        paramLabel = "A..B",
        description = "Run these seeds, and list those that fail.")
    @Nullable Range range;
  }

  @ArgGroup(multiplicity = "1")
  private Seeds seeds = new Seeds();

  @Option(names = "--threads", paramLabel = "N", description = "For a sweep. Default: one a core.")
  private int threads = Runtime.getRuntime().availableProcessors();

  @Option(
      names = "--max-failures",
      paramLabel = "N",
      description = "End a sweep once this many seeds have failed.")
  private int maxFailures = Integer.MAX_VALUE;

  @Option(
      names = {"-h", "--help"},
      usageHelp = true,
      description = "Show this help.")
  boolean help;

  public static void main(String[] arguments) {
    System.exit(
        new CommandLine(new Simulate())
            .registerConverter(Range.class, Range::parse)
            .execute(arguments));
  }

  @Override
  public Integer call() {
    boolean passed = seeds.range == null ? replay(seeds.one) : sweep(seeds.range);
    return passed ? 0 : 1;
  }

  private static boolean replay(long seed) {
    var world = new World(seed, System.out::println);
    NodeLog.routeTo(world.trace);
    var report = Run.in(world);
    System.out.printf(
        "%nseed %d: %s%n", seed, Objects.requireNonNullElse(report.failure(), "passed"));
    return report.failure() == null;
  }

  private boolean sweep(Range range) {
    long startNanos = System.nanoTime();
    var sweep =
        new Sweep(Math.max(1, maxFailures), failed -> System.out.println(failed.headline()));
    sweep.run(range.first, range.last, Math.max(1, threads));
    sweep.tally().forEach((what, times) -> System.out.printf("%,15d  %s%n", times, what));
    var failed = sweep.failures().stream().map(Report::seed).toList();
    double seconds = (System.nanoTime() - startNanos) / 1e9;
    System.out.printf(
        "%d seeds in %.1f s, %d failed %s%n", sweep.seedsRun(), seconds, failed.size(), failed);
    return failed.isEmpty();
  }
}
