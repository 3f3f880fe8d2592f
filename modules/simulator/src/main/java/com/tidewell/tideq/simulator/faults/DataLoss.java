package com.tidewell.tideq.simulator.faults;

import com.tidewell.tideq.simkit.SimDisk;
import com.tidewell.tideq.simulator.world.Dice;
import com.tidewell.tideq.simulator.world.Machine;
import com.tidewell.tideq.simulator.world.World;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Faults that lose synced data. They keep to the fault model: one node at a time, from a sound
 * cluster, and undetectably only while a witness is running.
 */
final class DataLoss {
  private static final long SOUND_WITHIN_MILLIS = 5_000;

  /** Enough for a restarted node to greet its peers. */
  private static final long GREETING_MILLIS = 300;

  private final World world;
  private final Dice dice;
  private final Partitions partitions;
  private final BitRot bitRot;
  private final Runnable mendAll;
  private final Map<Integer, SimDisk.Image> backups = new HashMap<>();

  DataLoss(World world, Partitions partitions, BitRot bitRot, Runnable mendAll) {
    this.bitRot = bitRot;
    this.world = world;
    this.partitions = partitions;
    this.mendAll = mendAll;
    dice = world.dice;
  }

  void wipe(Machine victim) {
    strike(victim, false, _ -> victim.disk().wipe());
  }

  void restoreBackup(Machine victim) {
    strike(victim, false, backup -> victim.disk().copyFrom(backup));
  }

  void rollBack(Machine victim) {
    strike(victim, true, backup -> victim.disk().rollBack(backup));
  }

  void damage(Machine victim) {
    strike(victim, true, _ -> damageFile(victim));
  }

  void rotAndDrain() {
    if (becomesSound()) bitRot.strike();
  }

  /** Stops every node and starts it from a copy of its directory. */
  void moveCluster() {
    if (!becomesSound()) return;
    world.machines().forEach(Machine::kill);
    for (var machine : world.machines()) {
      machine.tamper().copyFrom(machine.disk().image());
      machine.start();
    }
  }

  private void strike(Machine victim, boolean needsWitness, Consumer<SimDisk.Image> loss) {
    if (!becomesSound()) return;
    var fresh = victim.disk().image();
    var old = backups.put(victim.id(), fresh);
    // With a bystander left behind, commits rest on the copy that is about to be lost.
    var bystander = dice.anyOf(world.machines());
    if (!bystander.equals(victim)) partitions.isolateUntilHealed(bystander);
    world.simulation.runFor(dice.between(200, 2_000));
    world.trace.say("fault", "%s loses data, with %s as the bystander", victim, bystander);
    world.trace.count("losses of data", 1);
    victim.tamper();
    loss.accept(old != null && dice.oneIn(2) ? old : fresh);
    if (needsWitness) {
      victim.start();
      world.simulation.runFor(GREETING_MILLIS);
    }
    // The worst case: the bystander returns just as one that could repair them both goes.
    var helper = dice.anyOf(world.machines());
    if (!helper.equals(victim) && !helper.equals(bystander)) {
      helper.kill();
      world.simulation.afterMillis(dice.between(500, 4_000), helper::start);
    }
    victim.start();
    partitions.heal();
  }

  private boolean becomesSound() {
    mendAll.run();
    return world.comesTrue(
            SOUND_WITHIN_MILLIS, () -> world.isSound() && bitRot.isMended() && world.isRepaired())
        && (world.machines().stream().noneMatch(Machine::mayHideDamage)
            || world.groups().stream().allMatch(this::becomesLevel));
  }

  /** A damaged copy that nobody has read yet is a lost one, so the other two must exist. */
  private boolean becomesLevel(int group) {
    return world.comesTrue(SOUND_WITHIN_MILLIS, () -> world.isLevel(group));
  }

  private void damageFile(Machine victim) {
    var disk = victim.disk();
    var file = dice.anyOf(disk.files(dice.oneIn(10) ? "identity" : "log"));
    int position = dice.random().nextInt(Math.max(1, disk.usedBytes(file)));
    int kind = dice.between(0, 6);
    victim.hideDamage();
    world.trace.say("fault", "damage of kind %d to %s at %d", kind, file, position);
    switch (kind) {
      case 0 -> disk.truncate(file, position);
      case 1 -> disk.delete(file);
      case 2 -> disk.corruptPages(true);
      default -> {
        if (disk.usedBytes(file) > 0) disk.flipBit(file, position);
      }
    }
  }
}
