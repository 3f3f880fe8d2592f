package com.tidewell.tideq.simulator.world;

import com.tidewell.tideq.cluster.placement.Groups;
import com.tidewell.tideq.harness.history.Call;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * When a receive may rightly pass a message by as unreadable: while a node whose disk was damaged
 * after the send serves that shard and knows of a missing body there, and for a second more.
 */
public final class Damages {
  /** A receive leaves a message out for so long after it could not be read. */
  private static final long ASIDE_NANOS = 1_000_000_000;

  private static final long LOOK_MILLIS = 10;
  private static final long LOOK_NANOS = LOOK_MILLIS * 1_000_000;

  private record Spell(int shard, long damagedNanos, long fromNanos, long untilNanos) {}

  private record Copy(Boot boot, int shard) {}

  private final World world;

  /** The latest of each node. */
  private final Map<Integer, Long> damagedNanos = new TreeMap<>();

  private final Map<Copy, Long> repairedBodies = new HashMap<>();
  private final List<Spell> spells = new ArrayList<>();

  Damages(World world) {
    this.world = world;
  }

  void add(Machine machine) {
    if (damagedNanos.isEmpty()) world.simulation.afterMillis(LOOK_MILLIS, this::look);
    damagedNanos.put(machine.id(), world.nowNanos());
  }

  public boolean mayAffect(int shard, long sentNanos, Call receive) {
    return spells.stream()
        .anyMatch(spell ->
            spell.shard == shard
                && sentNanos <= spell.damagedNanos
                && spell.fromNanos < receive.endNanos()
                && receive.startNanos() < spell.untilNanos);
  }

  private void look() {
    world.simulation.afterMillis(LOOK_MILLIS, this::look);
    for (int node : damagedNanos.keySet()) {
      var boot = world.machines().get(node - 1).boot();
      if (!boot.isListening()) continue;
      for (var local : boot.node().shards()) {
        long repaired = local.stream().repairedBodies();
        var before = repairedBodies.put(new Copy(boot, local.shard()), repaired);
        boolean hasLacked =
            local.stream().copies().health().missing() > 0
                || repaired > (before == null ? 0 : before);
        var state = boot.replicas().get(Groups.state(local.shard()));
        if (hasLacked && state != null && state.isLeader()) lacksABody(node, local.shard());
      }
    }
  }

  /** The node that serves the shard has lacked one since the last look. */
  void lacksABody(int node, int shard) {
    var damaged = damagedNanos.get(node);
    long now = world.nowNanos();
    if (damaged != null) spells.add(new Spell(shard, damaged, now - LOOK_NANOS, now + ASIDE_NANOS));
  }
}
