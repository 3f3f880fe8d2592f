package com.tidewell.tideq.cluster.catalog;

import com.tidewell.tideq.base.Loop;
import com.tidewell.tideq.cluster.rpc.Job;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * One kind of work that the catalog's leader does unasked. Each round lists what the tables say is
 * left to do, so nothing is remembered that a new leader would need. It belongs to the home loop.
 */
public final class PeriodicTask<R> {
  private static final long ROUND_MILLIS = 1_000;
  public static final int MOST_PER_ROUND = 256;

  /**
   * One piece of the work.
   *
   * @param key equal in every round that lists the same piece
   * @param ripe whether its delay may begin. Once begun, that runs for as long as it is listed.
   */
  public record Task<R>(Object key, boolean ripe, Consumer<Job<R>> step) {}

  private final Loop home;
  private final BooleanSupplier leadsCatalog;
  private final long delayMillis;
  private final Supplier<Stream<Task<R>>> tasks;
  private final Set<Object> underWay = new HashSet<>();

  /** Every node counts, on its own clock, so that a change of leader begins no delay again. */
  private Map<Object, Long> ripeSinceMillis = new HashMap<>();

  private final Map<Object, Long> begunMillis = new HashMap<>();

  public PeriodicTask(
      Loop home, BooleanSupplier leadsCatalog, long delayMillis, Supplier<Stream<Task<R>>> tasks) {
    this.home = home;
    this.leadsCatalog = leadsCatalog;
    this.delayMillis = delayMillis;
    this.tasks = tasks;
  }

  public void start() {
    home.onNextBeat(ROUND_MILLIS, this::round);
  }

  /**
   * Tasks under way are passed over, and the others go by when they were last tried, and then the
   * newest first. So those on a shard that is down hold up no others, however many they are.
   */
  private void round() {
    start();
    if (delayMillis == 0 && !leadsCatalog.getAsBoolean()) return;
    var due = due();
    begunMillis.keySet().retainAll(ripeSinceMillis.keySet());
    if (!leadsCatalog.getAsBoolean()) return;
    due.stream()
        .filter(task -> !underWay.contains(task.key))
        .sorted(
            Comparator.<Task<R>>comparingLong(
                    task -> begunMillis.getOrDefault(task.key, Long.MIN_VALUE))
                .thenComparingLong(task -> -ripeSinceMillis.getOrDefault(task.key, 0L)))
        .limit(MOST_PER_ROUND)
        .forEach(this::begin);
  }

  private List<Task<R>> due() {
    long now = home.nowMillis();
    var earlier = ripeSinceMillis;
    ripeSinceMillis = new HashMap<>();
    var due = new ArrayList<Task<R>>();
    tasks
        .get()
        .filter(task -> task.ripe || earlier.containsKey(task.key))
        .forEach(task -> {
          long since = earlier.getOrDefault(task.key, now);
          ripeSinceMillis.put(task.key, since);
          if (now - since >= delayMillis) due.add(task);
        });
    return due;
  }

  private void begin(Task<R> task) {
    Job<R> job = Job.detached(home);
    underWay.add(task.key);
    begunMillis.put(task.key, home.nowMillis());
    job.whenOver(() -> underWay.remove(task.key));
    task.step.accept(job);
  }
}
