package com.tidewell.tideq.simulator.faults;

import com.tidewell.tideq.simulator.world.Dice;
import com.tidewell.tideq.simulator.world.Machine;
import com.tidewell.tideq.simulator.world.World;

/** Faults of one process or disk that lose nothing synced. Each ends by itself. */
final class Outages {
  private static final int MOST_DOWN_MILLIS = 6_000;

  private final World world;
  private final Dice dice;

  Outages(World world) {
    this.world = world;
    dice = world.dice;
  }

  void kill(Machine victim) {
    victim.kill();
    restartLater(victim);
  }

  void cutPower(Machine victim) {
    victim.disk().cutPower();
    restartLater(victim);
  }

  /** Waits for a moment at which the victim has something to lose. */
  void cutAllPower(Machine victim) {
    long deadline = world.simulation.nowMillis() + 300;
    while (victim.boot().storage().stats().unsyncedBytes() == 0
        && world.simulation.nowMillis() < deadline) {
      world.simulation.runFor(1);
    }
    world.machines().forEach(this::cutPower);
  }

  /**
   * The step may fall in the recovery from an earlier crash. Checkpoints have few of all steps, and
   * the most delicate, so they get crashes of their own.
   */
  void crashAtDiskStep(Machine victim) {
    if (dice.oneIn(3)) victim.kill();
    if (dice.oneIn(5)) victim.disk().failNextSync();
    else if (dice.oneIn(2)) victim.disk().crashInCheckpoint(dice.between(0, 5), dice.oneIn(2));
    else victim.disk().crashAfter(dice.anyScale(200) - 1, dice.oneIn(2));
    victim.start();
    world.simulation.afterMillis(
        dice.between(100, 2_000),
        () -> {
          victim.disk().cancelCrash();
          victim.start();
        });
  }

  void pause(Machine victim) {
    var process = victim.boot().process();
    process.pause();
    world.simulation.afterMillis(
        dice.oneIn(5) ? dice.between(9_000, 16_000) : duration(), process::resume);
  }

  /** Unlike in a pause, the victim's own clocks show nothing of it. */
  void suspend(Machine victim) {
    var process = victim.boot().process();
    process.suspend();
    world.simulation.afterMillis(
        dice.oneIn(2) ? dice.between(9_000, 30_000) : duration(), process::resume);
  }

  void stallDisk(Machine victim) {
    victim.disk().stall(duration());
  }

  void slowDisk(Machine victim) {
    victim.disk().setLatency(1_000, 1_000 * dice.between(2, 40));
    world.simulation.afterMillis(duration(), () -> restoreLatency(victim));
  }

  /** Another program takes a part of the node's reserve, or now and then all that it frees too. */
  void fillDisk(Machine victim) {
    long reserve = world.shape.storage().reserveBytes();
    victim.disk().leaveFree(reserve * dice.between(dice.oneIn(4) ? 0 : 50, 130) / 100);
    if (dice.oneIn(4)) victim.disk().withholdRoom();
    world.simulation.afterMillis(
        dice.between(1_000, 8_000),
        () -> {
          victim.disk().freeUp();
          victim.start();
        });
  }

  void jumpClock(Machine victim) {
    victim.boot().process().jumpWallClock(dice.random().nextLong(-1L << 30, 1L << 30));
  }

  /** Parts the leaders of a shard's two groups, and again whenever steering unites them. */
  void moveLead(Machine heir) {
    int group = dice.anyOf(world.groups());
    for (int tries = dice.anyScale(30); tries > 0; tries--)
      world.simulation.afterMillis(100L * (tries - 1), () -> moveLead(group, heir));
  }

  private void moveLead(int group, Machine heir) {
    world
        .leader(group)
        .ifPresent(leader ->
            leader.boot().withReplica(group, replica -> replica.transferLeadership(heir.id())));
  }

  void mend(Machine machine) {
    machine.disk().cancelCrash();
    machine.disk().stall(0);
    machine.disk().freeUp();
    restoreLatency(machine);
    machine.start();
    machine.boot().process().resume();
  }

  private void restartLater(Machine victim) {
    world.simulation.afterMillis(duration(), victim::start);
  }

  private int duration() {
    return dice.oneIn(3)
        ? dice.anyScale(500)
        : dice.between(500, dice.oneIn(3) ? MOST_DOWN_MILLIS : 2_000);
  }

  private static void restoreLatency(Machine machine) {
    machine.disk().setLatency(30, 300);
  }
}
