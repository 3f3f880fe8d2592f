package com.tidewell.tideq.simkit;

import com.tidewell.tideq.base.ClusterClock;
import com.tidewell.tideq.base.Loop;
import java.util.ArrayDeque;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** A loop whose turns come after short random delays, so that loops interleave in many ways. */
final class SimLoop implements Loop {
  private static final int MAX_WAKE_MICROS = 60;

  private final SimProcess process;
  private final Simulation simulation;
  private final ArrayDeque<Runnable> tasks = new ArrayDeque<>();
  private final ArrayDeque<Runnable> endOfTurn = new ArrayDeque<>();
  private final ArrayDeque<Runnable> background = new ArrayDeque<>();
  private final RecentLoad taskLoad;
  private boolean turnDue;
  private long turnStartMicros;

  /** What was still to be paid when the last turn's end-of-turn work had run. */
  private long tailMicros;

  private long cpuMicros;

  SimLoop(SimProcess process) {
    this.process = process;
    this.simulation = process.simulation();
    taskLoad = new RecentLoad(simulation);
  }

  @Override
  public void execute(Runnable task) {
    if (!process.isAlive()) return;
    tasks.add(task);
    wake();
  }

  @Override
  public void atEndOfTurn(Runnable task) {
    endOfTurn.add(task);
    wake();
  }

  /** One runs after each turn. */
  @Override
  public void inBackground(Runnable task) {
    background.add(task);
    wake();
  }

  @Override
  public void countWaitingLines(int change) {
    process.waitingLines += change;
  }

  @Override
  public Timer schedule(long delayMillis, Runnable task) {
    var timer = new SimTimer(task);
    process.afterOwnMillis(Math.max(0, delayMillis), () -> execute(timer));
    return timer;
  }

  @Override
  public long nowMillis() {
    return process.monotonicMillis();
  }

  @Override
  public ClusterClock clusterClock() {
    return process.clusterClock();
  }

  @Override
  public long machineWallMillis() {
    return process.wallMillis();
  }

  @Override
  public double load() {
    return Math.min(1, process.load() + taskLoad.share() + process.processor().load());
  }

  @Override
  public long turnMicros() {
    return tailMicros + simulation.nowMicros() - turnStartMicros;
  }

  @Override
  public long fullTurnMicros() {
    return process.fullTurnMicros();
  }

  @Override
  public long cpuMillis() {
    return (long) (process.load() * nowMillis())
        + (cpuMicros + process.processor().usedMicros()) / 1000;
  }

  @Override
  public RandomGenerator random() {
    return simulation.random();
  }

  /** Call it before the first task. */
  void beginAfter(long millis) {
    turnDue = true;
    simulation.afterMicros(millis * 1_000, this::turn);
  }

  void wake() {
    if (turnDue) return;
    turnDue = true;
    simulation.afterMicros(random().nextInt(1, MAX_WAKE_MICROS), this::turn);
  }

  /** It waits for no work that began after its wake-up, or one busy loop would starve the rest. */
  private void turn() {
    long waitMicros = process.freeAtMicros() - simulation.nowMicros();
    if (waitMicros > 0) simulation.afterMicros(waitMicros, this::beginTurn);
    else beginTurn();
  }

  /** Work is paid for first. Tasks that come meanwhile wait for the next turn. */
  private void beginTurn() {
    turnStartMicros = simulation.nowMicros();
    int count = tasks.size();
    long costMicros = process.taskMicros() * (count + (hasBackgroundWork() ? 1 : 0));
    if (costMicros == 0 || !process.isRunning()) {
      work(count);
      return;
    }
    long tookMicros = (long) (costMicros / process.processor().share());
    cpuMicros += costMicros;
    taskLoad.add((double) tookMicros);
    simulation.afterMicros(tookMicros, () -> work(count));
  }

  private void work(int count) {
    for (int n = count; n > 0 && process.isRunning(); n--) tasks.remove().run();
    long owedMicros = process.processor().owedMicros();
    if (owedMicros > 0) simulation.afterMicros(owedMicros, this::finishTurn);
    else finishTurn();
  }

  private void finishTurn() {
    endTurn();
    tailMicros = process.freeAtMicros() - simulation.nowMicros();
    if (hasBackgroundWork() && process.isRunning()) background.remove().run();
    endTurn();
    turnDue = false;
    if ((!tasks.isEmpty() || hasBackgroundWork()) && process.isRunning()) wake();
  }

  private boolean hasBackgroundWork() {
    return !background.isEmpty() && process.hasSpareTime();
  }

  private void endTurn() {
    while (!endOfTurn.isEmpty() && process.isRunning()) endOfTurn.remove().run();
  }

  private static final class SimTimer implements Timer, Runnable {
    private @Nullable Runnable task;

    SimTimer(Runnable task) {
      this.task = task;
    }

    @Override
    public void run() {
      if (task != null) task.run();
    }

    @Override
    public void cancel() {
      task = null;
    }
  }
}
