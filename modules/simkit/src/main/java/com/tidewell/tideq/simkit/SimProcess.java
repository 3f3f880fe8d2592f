package com.tidewell.tideq.simkit;

import com.tidewell.tideq.base.ClusterClock;
import com.tidewell.tideq.base.Loop;
import java.util.ArrayList;
import java.util.List;

/** One run of a node's program: loops that are paused together, and die together. */
public final class SimProcess {
  public static final long START_WALL_MILLIS = 1_800_000_000_000L;
  private static final long AWAKE = -1;

  private final Simulation simulation;
  private final List<SimLoop> loops = new ArrayList<>();
  private final List<Runnable> onDeath = new ArrayList<>();

  /** Differs between processes, so that code which compares their monotonic clocks fails. */
  private final long clockOriginMillis;

  private final ClusterClock clusterClock;
  private final SimProcessor processor;

  /** Timers that fell due in a suspension, and have some of their time still to run. */
  private final List<Runnable> frozenTimers = new ArrayList<>();

  /** The time that its clocks have missed, up to the last suspension's end. */
  private long missedMillis;

  private long suspendedAtMillis = AWAKE;
  private long wallOffsetMillis = START_WALL_MILLIS;
  private boolean alive = true;
  private boolean paused;
  private double load;
  int waitingLines;
  private long busyUntilMicros;
  private long taskMicros;
  private long fullTurnMicros = 6_000;
  private boolean hasSpareTime = true;

  public SimProcess(Simulation simulation) {
    this(simulation, 0);
  }

  /** On a machine whose wall clock is wrong by that much. */
  public SimProcess(Simulation simulation, long wallErrorMillis) {
    this.simulation = simulation;
    wallOffsetMillis += wallErrorMillis;
    this.clockOriginMillis = simulation.random().nextLong(1, 1L << 32);
    clusterClock = new ClusterClock(this::monotonicMillis, this::wallMillis);
    processor = new SimProcessor(simulation);
  }

  public Simulation simulation() {
    return simulation;
  }

  public SimProcessor processor() {
    return processor;
  }

  /** Its first turn comes late, as if it had a long log to replay. */
  public Loop newBusyLoop(long millis) {
    var loop = (SimLoop) newLoop();
    loop.beginAfter(millis);
    return loop;
  }

  public Loop newLoop() {
    var loop = new SimLoop(this);
    loops.add(loop);
    return loop;
  }

  /** No task of this process runs after this. */
  public void kill() {
    if (!alive) return;
    alive = false;
    onDeath.forEach(Runnable::run);
  }

  public void onDeath(Runnable listener) {
    onDeath.add(listener);
  }

  /** Tasks and messages pile up, and the clocks go on. */
  public void pause() {
    paused = true;
  }

  /** Like a pause, but all its clocks and timers stand still, as when a hypervisor stops it. */
  public void suspend() {
    paused = true;
    if (suspendedAtMillis == AWAKE) suspendedAtMillis = simulation.nowMillis();
  }

  public void resume() {
    missedMillis = simulation.nowMillis() - awakeMillis();
    suspendedAtMillis = AWAKE;
    paused = false;
    frozenTimers.forEach(Runnable::run);
    frozenTimers.clear();
    loops.forEach(SimLoop::wake);
  }

  /** Without it, background tasks wait. A real loop would still give them a share. */
  public void setSpareTime(boolean has) {
    hasSpareTime = has;
    loops.forEach(SimLoop::wake);
  }

  boolean hasSpareTime() {
    return hasSpareTime;
  }

  /**
   * Charges for work, which otherwise takes no time. Its loops begin no turn until that is done.
   */
  public void spend(long micros) {
    busyUntilMicros = freeAtMicros() + micros;
  }

  /** When all work that has been charged for is done, by the simulation's clock. */
  public long freeAtMicros() {
    return Math.max(busyUntilMicros, simulation.nowMicros() + processor.owedMicros());
  }

  /** From now on each task takes its loop that much processor time. At first work is free. */
  public void chargePerTask(long micros) {
    taskMicros = micros;
  }

  /** The part of a processor that each loop gets, which stretches the work that is charged for. */
  public void setCpuShare(double share) {
    processor.setShare(share);
  }

  /** See {@link Loop#fullTurnMicros}. The less a turn itself costs, the shorter this can be. */
  public void setFullTurn(long micros) {
    fullTurnMicros = micros;
  }

  long fullTurnMicros() {
    return fullTurnMicros;
  }

  long taskMicros() {
    return taskMicros;
  }

  /** What its loops report, besides the work that is charged for. */
  public void setLoad(double share) {
    load = share;
  }

  /** Whether any of its loops has been {@linkplain Loop#countWaitingLines told so}. */
  public boolean keepsCallsWaiting() {
    return waitingLines > 0;
  }

  double load() {
    return load;
  }

  public void jumpWallClock(long millis) {
    wallOffsetMillis += millis;
  }

  public boolean hasBeenSuspended() {
    return missedMillis > 0;
  }

  public boolean isAlive() {
    return alive;
  }

  /** For how long it was suspended while no peer was there to count the time. */
  public long uncountedMillis() {
    return Math.min(
        missedMillis, START_WALL_MILLIS + simulation.nowMillis() - clusterClock.nowMillis());
  }

  /** The present, by the count that it shares with its peers. */
  public long sharedMillis() {
    return clusterClock.shared(clusterClock.nowMillis());
  }

  public boolean isRunning() {
    return alive && !paused;
  }

  ClusterClock clusterClock() {
    return clusterClock;
  }

  /** Runs the task after that long by the process's own clock. */
  void afterOwnMillis(long delayMillis, Runnable task) {
    long dueMillis = awakeMillis() + delayMillis;
    simulation.afterMillis(delayMillis, () -> runWhenDue(dueMillis, task));
  }

  private void runWhenDue(long dueMillis, Runnable task) {
    if (awakeMillis() >= dueMillis) task.run();
    else if (suspendedAtMillis != AWAKE) frozenTimers.add(() -> runWhenDue(dueMillis, task));
    else afterOwnMillis(dueMillis - awakeMillis(), task);
  }

  private long awakeMillis() {
    return (suspendedAtMillis == AWAKE ? simulation.nowMillis() : suspendedAtMillis) - missedMillis;
  }

  long monotonicMillis() {
    return clockOriginMillis + awakeMillis();
  }

  long wallMillis() {
    return wallOffsetMillis + awakeMillis();
  }
}
