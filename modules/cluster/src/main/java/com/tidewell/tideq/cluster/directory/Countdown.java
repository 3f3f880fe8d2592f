package com.tidewell.tideq.cluster.directory;

import com.tidewell.tideq.base.Loop;
import com.tidewell.tideq.cluster.catalog.Catalog;
import com.tidewell.tideq.cluster.catalog.PeriodicTask;
import com.tidewell.tideq.cluster.catalog.Table;
import com.tidewell.tideq.cluster.rpc.Job;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/**
 * A table of the seconds that accounts have left until something of theirs is destroyed. The
 * catalog's leader takes off the time that it has seen the catalog serve, a step at a time.
 *
 * <p>Invariant: <b>no row runs out early.</b> No time of day is used, so no wrong clock can hurry
 * one. A restart or an outage can only make it late. Any thread may read it.
 */
public final class Countdown {
  private static final long STEP_SECONDS = 3_600;

  /** What to do once a row has run out. It must remove the row, in a write as of that revision. */
  @FunctionalInterface
  public interface End {
    void run(Job<Boolean> job, long account, long asOf);
  }

  private record Sighting(long leftSeconds, long millis) {}

  private final Loop home;
  private final Catalog catalog;
  private final Table<Long, Long> table;
  private final Map<Long, Sighting> seen = new ConcurrentHashMap<>();

  /** Make it before the catalog starts. */
  public Countdown(Loop home, Catalog catalog, Table<Long, Long> table) {
    this.home = home;
    this.catalog = catalog;
    this.table = table;
    table.listen((account, _, left) -> {
      if (left == null) seen.remove(account);
      else seen.put(account, new Sighting(left, catalog.servedMillis()));
    });
  }

  public void start(End end) {
    new PeriodicTask<>(home, catalog::isLeader, 0, () -> dueSteps(end)).start();
  }

  /** By this node's copy. */
  OptionalLong leftSeconds(long account) {
    var sighting = seen.get(account);
    return sighting == null
        ? OptionalLong.empty()
        : OptionalLong.of(sighting.leftSeconds - passedSeconds(sighting));
  }

  private Stream<PeriodicTask.Task<Boolean>> dueSteps(End end) {
    return table.sorted().keySet().stream()
        .filter(this::isDue)
        .map(account -> new PeriodicTask.Task<>(account, true, job -> step(job, account, end)));
  }

  private boolean isDue(long account) {
    var sighting = seen.get(account);
    return sighting != null && passedSeconds(sighting) == stepOf(sighting);
  }

  private void step(Job<Boolean> job, long account, End end) {
    long asOf = catalog.revision();
    long left = leftSeconds(account).orElseThrow();
    if (left == 0) end.run(job, account, asOf);
    else catalog.write(job, asOf, List.of(table.put(account, left)), _ -> job.succeed(true));
  }

  private long passedSeconds(Sighting sighting) {
    return Math.clamp((catalog.servedMillis() - sighting.millis) / 1000, 0, stepOf(sighting));
  }

  private static long stepOf(Sighting sighting) {
    return Math.min(sighting.leftSeconds, STEP_SECONDS);
  }
}
