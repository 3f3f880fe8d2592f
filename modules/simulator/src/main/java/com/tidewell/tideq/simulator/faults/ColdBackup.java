package com.tidewell.tideq.simulator.faults;

import com.tidewell.tideq.simkit.SimDisk;
import com.tidewell.tideq.simulator.world.Machine;
import com.tidewell.tideq.simulator.world.World;
import java.util.List;

/** Every node's disk as it was while all were stopped. */
public final class ColdBackup {
  /** Back to 1970, as on machines without a battery. */
  private static final long LOST_CLOCK_MILLIS = -1_800_000_000_000L;

  private final World world;
  private final List<SimDisk.Image> images;
  private final long takenNanos;

  /** Leaves the nodes stopped. */
  public ColdBackup(World world) {
    this.world = world;
    takenNanos = world.nowNanos();
    world.machines().forEach(Machine::kill);
    images = world.machines().stream().map(machine -> machine.disk().image()).toList();
  }

  /**
   * Puts it back and starts the nodes, some of which crash amid the first elections. Copied files
   * give a restore away, and a snapshot of the volumes does not.
   */
  public void restore(boolean clocksAreRight) {
    var dice = world.dice;
    boolean asFiles = dice.oneIn(2);
    world.trace.say("fault", "all nodes are restored from %s", asFiles ? "files" : "snapshots");
    world.trace.count("restores of the cluster", 1);
    world.machines().forEach(Machine::kill);
    for (var machine : world.machines()) {
      var image = images.get(machine.id() - 1);
      if (asFiles) machine.tamper().copyFrom(image);
      else machine.tamper().rollBack(image);
      if (dice.oneIn(2)) machine.disk().reboot();
    }
    world.restoredTo(takenNanos);
    world.machines().forEach(machine -> start(machine, clocksAreRight));
    for (int crashes = dice.between(0, 3); crashes > 0; crashes--) {
      world.simulation.runFor(dice.anyScale(1_500));
      var victim = dice.anyOf(world.machines());
      victim.disk().cutPower();
      start(victim, clocksAreRight);
    }
  }

  private static void start(Machine machine, boolean clockIsRight) {
    machine.start();
    if (!clockIsRight) machine.boot().process().jumpWallClock(LOST_CLOCK_MILLIS);
  }
}
