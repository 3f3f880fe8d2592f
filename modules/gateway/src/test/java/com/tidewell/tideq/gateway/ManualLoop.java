package com.tidewell.tideq.gateway;

import com.tidewell.tideq.base.ClusterClock;
import com.tidewell.tideq.base.Loop;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.concurrent.Executor;
import java.util.function.IntPredicate;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** A loop whose time moves only when a test says so. */
final class ManualLoop implements Loop {
  private static final long START_WALL_MILLIS = 1_800_000_000_000L;

  private record Due(long atMillis, Runnable task) {}

  private final PriorityQueue<Due> timers =
      new PriorityQueue<>(Comparator.comparingLong(Due::atMillis));
  private final RandomGenerator random = new SplittableRandom(1);
  private long nowMillis;

  private long steppedMillis;
  private final ClusterClock clusterClock =
      new ClusterClock(this::nowMillis, this::machineWallMillis);
  IntPredicate keptClients = _ -> true;
  Executor executor = Runnable::run;
  double load;

  /** How long each step of work seems to take. */
  long stepCpuMillis;

  private long cpuMillis;
  private @Nullable List<Runnable> turn;

  void runFor(long millis) {
    long end = nowMillis + millis;
    while (!timers.isEmpty() && timers.peek().atMillis() <= end) {
      var due = timers.remove();
      nowMillis = Math.max(nowMillis, due.atMillis());
      due.task().run();
    }
    nowMillis = end;
  }

  /** Lets time pass with nothing run, as when a process is stopped. */
  void pauseFor(long millis) {
    nowMillis += millis;
  }

  @Override
  public long nowMillis() {
    return nowMillis;
  }

  @Override
  public ClusterClock clusterClock() {
    return clusterClock;
  }

  @Override
  public long machineWallMillis() {
    return START_WALL_MILLIS + nowMillis + steppedMillis;
  }

  void stepWallClock(long millis) {
    steppedMillis += millis;
  }

  @Override
  public Timer schedule(long delayMillis, Runnable task) {
    var due = new Due(nowMillis + delayMillis, task);
    timers.add(due);
    return () -> timers.remove(due);
  }

  @Override
  public void execute(Runnable task) {
    executor.execute(task);
  }

  @Override
  public void atEndOfTurn(Runnable task) {
    if (turn == null) task.run();
    else turn.add(task);
  }

  /** Otherwise each task is a turn of its own. */
  void beginTurn() {
    turn = new ArrayList<>();
  }

  void endTurn() {
    var due = turn;
    turn = null;
    due.forEach(Runnable::run);
  }

  @Override
  public boolean keepsClient(int hash) {
    return keptClients.test(hash);
  }

  @Override
  public double load() {
    return load;
  }

  @Override
  public long cpuMillis() {
    cpuMillis += stepCpuMillis;
    return cpuMillis;
  }

  @Override
  public RandomGenerator random() {
    return random;
  }
}
