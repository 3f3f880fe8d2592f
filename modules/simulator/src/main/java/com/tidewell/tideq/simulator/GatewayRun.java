package com.tidewell.tideq.simulator;

import com.tidewell.tideq.gateway.auth.Credentials;
import com.tidewell.tideq.simulator.faults.Nemesis;
import com.tidewell.tideq.simulator.http.Shop;
import com.tidewell.tideq.simulator.world.World;

/** The story of a seed whose clients speak HTTP to the nodes' real gateways. */
final class GatewayRun {
  private static final long MOST_SKEW_MILLIS = 600_000;

  private GatewayRun() {}

  /** Takes a sound cluster, and a step that makes it sound again. */
  static void play(World world, Nemesis nemesis, Runnable recover) {
    Credentials.simulate(world.simulation.random(), () -> storm(world, nemesis, recover));
  }

  private static void storm(World world, Nemesis nemesis, Runnable recover) {
    var shop = new Shop(world);
    shop.open();
    long endMillis = world.simulation.nowMillis() + world.dice.between(15_000, 30_000);
    while (world.simulation.nowMillis() < endMillis) nemesis.strike();
    shop.close();
    recover.run();
    // A node whose clock has jumped refuses signatures, and a restart sets it right.
    for (var machine : world.machines()) {
      long wallMillis = machine.boot().node().backend(0).loop().wallMillis();
      if (Math.abs(wallMillis - shop.wallMillis()) > MOST_SKEW_MILLIS) machine.kill();
    }
    recover.run();
    shop.judge();
  }
}
