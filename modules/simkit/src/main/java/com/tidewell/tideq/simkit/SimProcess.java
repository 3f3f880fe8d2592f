package com.tidewell.tideq.simkit;

import com.tidewell.tideq.base.Loop;
import java.util.ArrayList;
import java.util.List;

/** One run of a node's program: loops that are paused together, and die together. */
public final class SimProcess {
  private final Simulation simulation;
  private final List<SimLoop> loops = new ArrayList<>();
  private final List<Runnable> onDeath = new ArrayList<>();

  /** Differs between processes, so that code which compares their monotonic clocks fails. */
  private final long clockOriginMillis;

  private long wallOffsetMillis = 1_800_000_000_000L;
  private boolean alive = true;
  private boolean paused;

  public SimProcess(Simulation simulation) {
    this.simulation = simulation;
    this.clockOriginMillis = simulation.random().nextLong(1, 1L << 32);
  }

  public Simulation simulation() {
    return simulation;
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

  public void resume() {
    paused = false;
    loops.forEach(SimLoop::wake);
  }

  public void jumpWallClock(long millis) {
    wallOffsetMillis += millis;
  }

  public boolean isAlive() {
    return alive;
  }

  public boolean isRunning() {
    return alive && !paused;
  }

  long monotonicMillis() {
    return clockOriginMillis + simulation.nowMillis();
  }

  long wallMillis() {
    return wallOffsetMillis + simulation.nowMillis();
  }
}
