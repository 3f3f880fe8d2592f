package com.tidewell.tideq.simulator.checks;

import com.tidewell.tideq.base.CallLimits;
import com.tidewell.tideq.cluster.placement.Groups;
import com.tidewell.tideq.simulator.clients.Probes;
import com.tidewell.tideq.simulator.faults.MinorityFaults;
import com.tidewell.tideq.simulator.faults.MinorityFaults.Fault;
import com.tidewell.tideq.simulator.world.Dice;
import com.tidewell.tideq.simulator.world.Machine;
import com.tidewell.tideq.simulator.world.World;

/** Strikes one node of a sound cluster, and bounds how long any call through the others takes. */
public final class StallBound {
  /** Nodes are more patient with each other for a while after trouble. */
  private static final int CALM_MILLIS = 15_000;

  /** The rest of the slack is for a frame's way. */
  private static final long IN_STEP_MILLIS = CallLimits.SLACK_MILLIS * 9 / 10;

  private final World world;
  private final Dice dice;
  private final Runnable recover;

  /** {@code recover} mends all, and runs until the cluster is sound. */
  public StallBound(World world, Runnable recover) {
    this.world = world;
    this.recover = recover;
    dice = world.dice;
  }

  public void demand() {
    recover.run();
    demandOneCount();
    setClocksRight();
    var probes = new Probes(world);
    if (probes.shards().isEmpty()) return;
    world.simulation.runFor(CALM_MILLIS);
    int shard = dice.anyOf(probes.shards());
    var victim = pickVictim(shard);
    var faults = new MinorityFaults(world, victim, shard);
    probes.start(victim.id());
    world.simulation.runFor(dice.between(100, 300));

    var fault =
        dice.oneIn(5)
            ? several(faults)
            : world.shape.nodes() > 3 && dice.oneIn(4)
                ? faults.drainToLaggingNode()
                : faults.draw();
    strike(fault, victim);
    long endMillis = world.simulation.nowMillis() + MinorityFaults.LASTS_MILLIS;
    if (fault.costsLeads()) new OtherLeaders(world, victim, fault.name()).demand();
    world.simulation.runFor(endMillis - world.simulation.nowMillis());
    recover.run();
    // Now and then for long enough to see the leads return.
    world.simulation.runFor(dice.anyScale(10_000));
    probes.stop();

    world.trace.say("run", "the slowest: %s", probes.describeSlowest());
    world.trace.count("stalls timed", 1);
    if (probes.slowestMillis() > fault.stallMillis()) {
      throw new AssertionError(
          "stall: %s of %s allows %d ms, but %s"
              .formatted(fault.name(), victim, fault.stallMillis(), probes.describeSlowest()));
    }
  }

  /** A node that slept while a peer counted the time must have leapt, with no restart. */
  private void demandOneCount() {
    var counts =
        world.machines().stream()
            .mapToLong(machine -> machine.boot().process().sharedMillis())
            .summaryStatistics();
    long apartMillis = counts.getMax() - counts.getMin();
    if (apartMillis > IN_STEP_MILLIS)
      throw new AssertionError("clocks: the nodes' counts are %d ms apart".formatted(apartMillis));
  }

  /**
   * Suspensions that overlap can leave clocks behind. That is a fault of its own: when a node
   * starts with the right time, its peers must assume that they have only just slept.
   */
  private void setClocksRight() {
    var behind =
        world.machines().stream()
            .filter(machine -> machine.boot().process().uncountedMillis() > IN_STEP_MILLIS)
            .toList();
    if (behind.isEmpty()) return;
    for (var machine : behind) {
      long millis = machine.boot().process().uncountedMillis();
      world.trace.say("run", "%s is %d ms behind, and starts again", machine, millis);
      machine.kill();
    }
    world.trace.count("clocks set right", 1);
    recover.run();
  }

  /** Mostly the shard's leader. */
  private Machine pickVictim(int shard) {
    int group = Groups.state(shard);
    var host =
        dice.anyOf(
            world.machines().stream()
                .filter(machine -> machine.boot().replicas().containsKey(group))
                .toList());
    return dice.oneIn(3) ? host : world.leader(group).orElse(host);
  }

  private Fault several(MinorityFaults faults) {
    return new Fault(
        "a series of faults",
        MinorityFaults.ANY_MILLIS,
        false,
        () -> {
          for (int count = dice.between(2, 5); count > 0; count--) {
            var next = faults.draw();
            world.trace.say("fault", "%s", next.name());
            next.strike().run();
            world.simulation.runFor(dice.anyScale(1_500));
          }
        });
  }

  private void strike(Fault fault, Machine victim) {
    world.trace.say("fault", "%s: %s", fault.name(), victim);
    fault.strike().run();
  }
}
