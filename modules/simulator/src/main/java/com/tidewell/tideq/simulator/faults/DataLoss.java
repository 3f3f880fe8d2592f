package com.tidewell.tideq.simulator.faults;

import com.tidewell.tideq.base.ClusterVersion;
import com.tidewell.tideq.raft.Replica;
import com.tidewell.tideq.simkit.SimDisk;
import com.tidewell.tideq.simulator.world.Dice;
import com.tidewell.tideq.simulator.world.Machine;
import com.tidewell.tideq.simulator.world.World;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;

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

  /** How many losses had been accepted when each of those was taken. */
  private final Map<Integer, Long> lossesAtBackup = new HashMap<>();

  /** The nodes that were last given a disk from before an accepted loss. */
  private final Set<Machine> outdated = new LinkedHashSet<>();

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
    strike(victim, false, image -> victim.disk().copyFrom(image.get()));
  }

  void rollBack(Machine victim) {
    strike(victim, true, image -> victim.disk().rollBack(image.get()));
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

  /**
   * Before version 8 a snapshot brings no lineage, so a leader may be unable to tell that an old
   * disk holds nothing which a loss took. The node then keeps it, and the manual says to empty it.
   */
  void emptyTheUndecidable() {
    if (world.shape.foundingVersion() == ClusterVersion.CURRENT) return;
    for (var machine : List.copyOf(outdated)) {
      if (machine.boot().replicas().values().stream().noneMatch(Replica::hasDiverged)) continue;
      outdated.remove(machine);
      world.trace.count("undecidable disks emptied", 1);
      machine.tamper().wipe();
      machine.start();
    }
  }

  private void strike(
      Machine victim, boolean needsWitness, Consumer<Supplier<SimDisk.Image>> loss) {
    if (!becomesSound()) return;
    var backup = backups.get(victim.id());
    var fresh = victim.disk().image();
    backups.put(victim.id(), fresh);
    long losses =
        Stream.of("lost catalogs", "lost shards")
            .mapToLong(what -> world.trace.tally().getOrDefault(what, 0L))
            .sum();
    var lossesThen = lossesAtBackup.put(victim.id(), losses);
    // With a bystander left behind, commits rest on the copy that is about to be lost.
    var bystander = dice.anyOf(world.machines());
    if (!bystander.equals(victim)) partitions.isolateUntilHealed(bystander);
    world.simulation.runFor(dice.between(200, 2_000));
    world.trace.say("fault", "%s loses data, with %s as the bystander", victim, bystander);
    world.trace.count("losses of data", 1);
    victim.tamper();
    boolean isOld = backup != null && dice.oneIn(2);
    outdated.remove(victim);
    loss.accept(() -> {
      if (!isOld || backup == null) return fresh;
      if (lossesThen != null && lossesThen < losses) outdated.add(victim);
      return backup;
    });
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
