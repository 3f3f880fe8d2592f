package com.tidewell.tideq.simulator.faults;

import com.tidewell.tideq.simulator.world.Dice;
import com.tidewell.tideq.simulator.world.World;
import com.tidewell.tideq.storage.StorageSettings;

/**
 * Takes the room on one disk of a sound cluster until all is mended. The storm's full disks end by
 * themselves, and so hide whatever waits for that.
 */
public final class TightDisks {
  /** For the node to measure its room, and for its leads to pass to others. */
  private static final long NOTICE_MILLIS = 4_000;

  private final World world;
  private final Dice dice;
  private final StorageSettings storage;

  public TightDisks(World world) {
    this.world = world;
    dice = world.dice;
    storage = world.shape.storage();
  }

  /** Another program takes a part of the reserve, or all of it. */
  public void fillOne() {
    var victim = dice.anyOf(world.machines());
    long freeBytes = dice.oneIn(3) ? 0 : storage.reserveBytes() * dice.between(0, 70) / 100;
    world.trace.say("fault", "%s has %d bytes free for now", victim, freeBytes);
    world.trace.count("lasting full disks", 1);
    victim.disk().leaveFree(freeBytes);
    world.simulation.runFor(NOTICE_MILLIS);
  }

  /** Damages a node's pages, and leaves its refill little more than the room of its old log. */
  public void damageOne() {
    var victim = dice.anyOf(world.machines());
    world.trace.say("fault", "%s loses its pages on a tight disk", victim);
    world.trace.count("refills of a tight disk", 1);
    // A simulated disk does not count pages, so deleting the old ones would not give their room.
    long pagesBytes = victim.boot().storage().stats().pagesBytes();
    victim.tamper().corruptPages(true);
    victim.disk().leaveFree(storage.reserveBytes() / 2 + pagesBytes);
    victim.start();
  }
}
