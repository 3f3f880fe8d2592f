package com.tidewell.tideq.simulator;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Runs many seeds side by side, and adds up what they met. */
final class Sweep {
  /** One seed in this many is run twice, to see that it replays exactly. */
  private static final int REPLAY_EVERY = 25;

  private final SortedMap<String, Long> tally = new TreeMap<>();
  private final List<Report> failures = new ArrayList<>();
  private final Consumer<Report> onFailure;
  private final int mostFailures;
  private long seedsRun;

  /** Starts no more seeds once that many have failed. */
  Sweep(int mostFailures, Consumer<Report> onFailure) {
    this.mostFailures = mostFailures;
    this.onFailure = onFailure;
  }

  /** Both ends are included. */
  void run(long firstSeed, long lastSeed, int threads) {
    var next = new AtomicLong(firstSeed);
    Runnable work =
        () -> {
          for (long seed; !hasEnough() && (seed = next.getAndIncrement()) <= lastSeed; )
            add(runOne(seed));
        };
    try (var pool = Executors.newFixedThreadPool(threads)) {
      IntStream.range(0, threads)
          .mapToObj(_ -> CompletableFuture.runAsync(work, pool))
          .toList()
          .forEach(CompletableFuture::join);
    }
  }

  synchronized long seedsRun() {
    return seedsRun;
  }

  synchronized List<Report> failures() {
    return failures.stream().sorted(Comparator.comparingLong(Report::seed)).toList();
  }

  synchronized SortedMap<String, Long> tally() {
    return new TreeMap<>(tally);
  }

  private static Report runOne(long seed) {
    var report = Run.of(seed);
    boolean replays = seed % REPLAY_EVERY != 0 || Run.of(seed).digest() == report.digest();
    return replays ? report : report.failing("replay: two runs of the seed went differently");
  }

  private synchronized boolean hasEnough() {
    return failures.size() >= mostFailures;
  }

  private synchronized void add(Report report) {
    seedsRun++;
    report.tally().forEach((what, times) -> tally.merge(what, times, Long::sum));
    if (report.failure() == null) return;
    failures.add(report);
    onFailure.accept(report);
  }
}
