package com.tidewell.tideq.simulator.faults;

import com.tidewell.tideq.base.ClusterVersion;
import com.tidewell.tideq.simkit.SimDisk;
import com.tidewell.tideq.simulator.world.Dice;
import com.tidewell.tideq.simulator.world.Machine;
import com.tidewell.tideq.simulator.world.World;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Faults that lose synced data. They keep to the fault model: one node at a time, from a sound
 * cluster. Damage needs a running witness. An old disk needs none.
 */
final class DataLoss {
  private static final long SOUND_WITHIN_MILLIS = 5_000;

  /** Enough for a restarted node to greet its peers. */
  private static final long GREETING_MILLIS = 300;

  private static final long PETITION_MILLIS = 60_000;

  private enum Sign {
    /** The node finds out by itself. */
    ON_THE_MACHINE,
    /** Its machine reboots, so nothing tells. */
    NONE,
    /** Only a peer that has seen more can tell, and so one is kept running. */
    WITH_A_PEER
  }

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
    strike(victim, Sign.ON_THE_MACHINE, _ -> victim.disk().wipe());
  }

  void restoreBackup(Machine victim) {
    strike(victim, Sign.ON_THE_MACHINE, backup -> victim.disk().copyFrom(backup));
  }

  void rollBack(Machine victim) {
    var sign = dice.oneIn(2) ? Sign.ON_THE_MACHINE : Sign.NONE;
    strike(victim, sign, backup -> victim.disk().rollBack(backup));
  }

  void damage(Machine victim) {
    strike(victim, Sign.WITH_A_PEER, _ -> damageFile(victim));
    // Until then it is down, and a reboot of its peers would need an operator.
    if (victim.isPetitioning())
      world.demand(
          victim + " gets past its bad sector", PETITION_MILLIS, () -> !victim.isPetitioning());
    // A sector that a later start meets would be a second loss, beside whatever has struck by then.
    victim.disk().mendSectors();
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

  private void strike(Machine victim, Sign sign, Consumer<SimDisk.Image> loss) {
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
    if (sign == Sign.NONE) victim.disk().reboot();
    if (sign == Sign.WITH_A_PEER) {
      victim.start();
      world.simulation.runFor(GREETING_MILLIS);
    }
    // The worst case: the bystander returns just as one that could repair them both goes.
    var helper = dice.anyOf(world.machines());
    // With no version, a restart beside a node that stays down waits for an operator.
    boolean wouldWait =
        victim.isPetitioning() && !helper.boot().storage().version().atLeast(ClusterVersion.V9);
    if (!helper.equals(victim) && !helper.equals(bystander) && !wouldWait) {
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
    return world.comesTrue(
        SOUND_WITHIN_MILLIS, () -> world.isLevel(group) && world.isSound() && world.isFilled());
  }

  private static void failLastSector(SimDisk disk) {
    disk.files("log").stream()
        .filter(file -> file.endsWith(".log"))
        .max(Comparator.naturalOrder())
        .ifPresent(file -> disk.failReadsOf(file, Math.max(0, disk.usedBytes(file) - 1)));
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
      case 3 -> failLastSector(disk);
      default -> {
        if (disk.usedBytes(file) > 0) disk.flipBit(file, position);
      }
    }
  }
}
