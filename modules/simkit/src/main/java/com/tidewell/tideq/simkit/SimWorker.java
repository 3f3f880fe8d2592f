package com.tidewell.tideq.simkit;

import com.tidewell.tideq.base.Loop;
import java.util.ArrayDeque;
import java.util.random.RandomGenerator;

/** A loop whose tasks each take the time of a disk access, and wait while the disk stalls. */
final class SimWorker implements Loop {
  private static final long STALL_POLL_MICROS = 5_000;

  private final SimDisk disk;
  private final Simulation simulation;
  private final Loop loop;
  private final ArrayDeque<Runnable> tasks = new ArrayDeque<>();

  SimWorker(SimDisk disk, SimProcess process) {
    this.disk = disk;
    this.simulation = process.simulation();
    this.loop = process.newLoop();
  }

  @Override
  public void execute(Runnable task) {
    tasks.add(task);
    if (tasks.size() == 1) runAfter(disk.latencyMicros());
  }

  @Override
  public void atEndOfTurn(Runnable task) {
    execute(task);
  }

  @Override
  public Timer schedule(long delayMillis, Runnable task) {
    return loop.schedule(delayMillis, () -> execute(task));
  }

  @Override
  public long nowMillis() {
    return loop.nowMillis();
  }

  @Override
  public long machineWallMillis() {
    return loop.wallMillis();
  }

  @Override
  public RandomGenerator random() {
    return loop.random();
  }

  private void runAfter(long micros) {
    simulation.afterMicros(micros, () -> loop.execute(this::runFirst));
  }

  private void runFirst() {
    if (disk.isStalled()) {
      runAfter(STALL_POLL_MICROS);
      return;
    }
    try {
      tasks.element().run();
    } catch (SimDisk.Crashed _) {
      return; // The process is dead, and its other tasks with it.
    }
    tasks.remove();
    if (!tasks.isEmpty()) runAfter(disk.latencyMicros());
  }
}
