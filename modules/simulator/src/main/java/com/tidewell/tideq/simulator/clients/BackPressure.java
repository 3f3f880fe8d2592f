package com.tidewell.tideq.simulator.clients;

import com.tidewell.tideq.simulator.world.Machine;
import com.tidewell.tideq.simulator.world.World;

/**
 * Judges {@code OVERLOADED} in a cluster that must serve. With buffers this small, one large
 * message can fill half of a log's. That excuses refusing a send just then, and nothing else.
 */
final class BackPressure {
  private final World world;
  private long backedUpNanos = -1;

  /** Whether every call must succeed. Only then are the logs looked at, after every event. */
  boolean watching;

  BackPressure(World world) {
    this.world = world;
    world.simulation.checkAlways(() -> {
      if (watching && world.machines().stream().anyMatch(this::isBackedUp))
        backedUpNanos = world.nowNanos();
    });
  }

  /** Whether a calm client should try again a call that it began then. */
  boolean excuses(boolean sends, long startNanos) {
    return !watching || (sends && backedUpNanos >= startNanos);
  }

  private boolean isBackedUp(Machine machine) {
    var boot = machine.boot();
    return boot.process().isAlive()
        && boot.storage().stats().unsyncedBytes() > world.shape.storage().logCacheBytes() / 2;
  }
}
