package com.tidewell.tideq.simulator.clients;

import com.tidewell.tideq.api.Part;
import com.tidewell.tideq.simulator.world.Machine;
import com.tidewell.tideq.simulator.world.World;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Judges {@code OVERLOADED} in a cluster that must serve. With buffers this small, one large
 * message can fill half of a log's. That excuses refusing a send just then, and nothing else.
 */
final class BackPressure {
  private final World world;

  /** By shard, when a node with a replica of it was last seen backed up. */
  private final Map<Integer, Long> backedUpNanos = new HashMap<>();

  /** Whether every call must succeed. Only then are the logs looked at, after every event. */
  boolean watching;

  BackPressure(World world) {
    this.world = world;
    world.simulation.checkAlways(() -> {
      if (!watching) return;
      for (var machine : world.machines()) {
        if (isBackedUp(machine)) note(machine);
      }
    });
  }

  /** Whether a calm client should try again a call that it began then on those parts. */
  boolean excuses(boolean sends, List<Part> parts, long startNanos) {
    return !watching
        || (sends
            && parts.stream()
                .anyMatch(part -> backedUpNanos.getOrDefault(part.shard(), -1L) >= startNanos));
  }

  private void note(Machine machine) {
    if (!machine.boot().isListening()) return;
    for (var local : machine.boot().node().shards())
      backedUpNanos.put(local.shard(), world.nowNanos());
  }

  private boolean isBackedUp(Machine machine) {
    var boot = machine.boot();
    return boot.process().isAlive()
        && boot.storage().unsyncedBytes() > world.shape.storage().logCacheBytes() / 2;
  }
}
