package com.tidewell.tideq.simulator;

import com.tidewell.tideq.simulator.clients.Backlog;
import com.tidewell.tideq.simulator.world.Dice;
import com.tidewell.tideq.simulator.world.World;

/**
 * A last chapter, in which a replica of a deep shard catches up while all disks are short of room,
 * and traffic never stops. It is far away, so each of its snapshots outlasts many segments.
 */
final class ShortDisksRun {
  private static final long PATIENCE_MILLIS = 120_000;
  private static final int MESSAGES = 600;

  private final World world;
  private final Dice dice;

  ShortDisksRun(World world) {
    this.world = world;
    dice = world.dice;
  }

  /**
   * It draws nothing. Other shapes have quick snapshots, keep too little log on any disk, or meet
   * the known bug in {@code CatchUpOnShortDisksTest}.
   */
  static boolean isPartOf(World world) {
    var shape = world.shape;
    return world.simulation.seed() % 8 != 0
        && world.machines().size() == 3
        && shape.raft().windowEntries() >= 256
        && shape.raft().batchBytes() >= 1 << 10
        && shape.raft().batchBytes() <= 4 << 10
        && shape.storage().keepBytes() >= 128 << 10;
  }

  void play() {
    var backlog = new Backlog(world, MESSAGES);
    long reserveBytes = world.shape.storage().reserveBytes();
    for (var machine : world.machines()) machine.disk().leaveFree(reserveBytes * 5 / 4);
    var laggard = dice.anyOf(world.machines());
    backlog.stir(laggard.id());
    world.trace.say("fault", "%s restarts far away, and all disks are short", laggard);
    world.trace.count("catch-ups on short disks", 1);
    laggard.kill();
    world.simulation.runFor(dice.between(10_000, 20_000));
    for (var peer : world.machines()) {
      if (peer.id() != laggard.id()) world.network.delay(laggard.id(), peer.id(), 200);
    }
    laggard.start();
    world.demand("a replica catches up on short disks", PATIENCE_MILLIS, this::areAllCloseBehind);
    int taken = backlog.taken();
    world.demand("sends are taken again", PATIENCE_MILLIS, () -> backlog.taken() > taken + 20);
    backlog.rest();
  }

  private boolean areAllCloseBehind() {
    return world.groups().stream()
        .allMatch(group ->
            world
                .leaderStatus(group)
                .filter(
                    status -> status.members().stream().allMatch(each -> each.lagEntries() < 10))
                .isPresent());
  }
}
