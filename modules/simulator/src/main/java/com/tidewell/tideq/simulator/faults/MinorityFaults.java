package com.tidewell.tideq.simulator.faults;

import com.tidewell.tideq.base.Ports;
import com.tidewell.tideq.cluster.placement.Groups;
import com.tidewell.tideq.simkit.SimNetwork;
import com.tidewell.tideq.simulator.world.Dice;
import com.tidewell.tideq.simulator.world.Machine;
import com.tidewell.tideq.simulator.world.World;
import java.util.List;
import java.util.function.BiConsumer;

/** Faults that leave every shard a healthy majority, each with the stall that it may cause. */
public final class MinorityFaults {
  /** Each has ended by then, or is ended by {@link Nemesis#mendAll}. */
  public static final int LASTS_MILLIS = 4_000;

  /** One fault of one node. */
  public record Fault(String name, int stallMillis, boolean costsLeads, Runnable strike) {}

  private static final int PLANNED_MILLIS = 100;
  private static final int RESET_MILLIS = 250;
  private static final int SILENT_MILLIS = 600;
  private static final int RELAYED_MILLIS = 1_500;
  private static final int STUCK_MILLIS = 2_000;

  /** For faults on top of each other. */
  public static final int ANY_MILLIS = 3_000;

  private final World world;
  private final Dice dice;
  private final SimNetwork network;
  private final Operator operator;
  private final Machine victim;
  private final int shard;

  /** The victim should hold a replica of that shard. */
  public MinorityFaults(World world, Machine victim, int shard) {
    this.world = world;
    this.victim = victim;
    this.shard = shard;
    dice = world.dice;
    network = world.network;
    operator = new Operator(world);
  }

  public Fault draw() {
    return dice.anyOf(
        List.of(
            new Fault("orderly restart", PLANNED_MILLIS, false, () -> operator.restart(victim)),
            new Fault("drain", PLANNED_MILLIS, false, () -> operator.drain(victim)),
            new Fault("one lead moved", PLANNED_MILLIS, false, this::moveOneLead),
            new Fault("kill", RESET_MILLIS, true, victim::kill),
            new Fault("slow disk", RESET_MILLIS, true, this::slowDisk),
            new Fault("stalled disk", RESET_MILLIS, true, () -> victim.disk().stall(LASTS_MILLIS)),
            new Fault("pause", SILENT_MILLIS, true, () -> victim.boot().process().pause()),
            new Fault("suspension", SILENT_MILLIS, true, () -> victim.boot().process().suspend()),
            new Fault("isolation", SILENT_MILLIS, true, () -> network.isolate(victim.id())),
            new Fault("mute node", SILENT_MILLIS, true, () -> outbound(network::cut)),
            new Fault("deaf node", SILENT_MILLIS, true, this::deafen),
            new Fault("slow node", SILENT_MILLIS, true, this::throttle),
            new Fault("state led without its stream", SILENT_MILLIS, false, this::starveStream),
            new Fault("congested links", STUCK_MILLIS, false, () -> outbound(network::congest)),
            new Fault("cut link", RELAYED_MILLIS, false, this::cutLink)));
  }

  /** Its newcomer is the one bad node, so no other fault may come on top of it. */
  public Fault drainToLaggingNode() {
    return new Fault("drain to a lagging node", PLANNED_MILLIS, false, this::drainAndStarve);
  }

  private void slowDisk() {
    int micros = dice.between(10_000, 40_000);
    victim.disk().setLatency(micros / 2, micros);
  }

  /** It runs for a tenth of the time. */
  private void throttle() {
    var process = victim.boot().process();
    int periodMillis = dice.between(80, 250);
    for (int at = 0; at + periodMillis < LASTS_MILLIS; at += periodMillis) {
      world.simulation.afterMillis(at, process::pause);
      world.simulation.afterMillis(at + periodMillis * 9 / 10, process::resume);
    }
  }

  private void deafen() {
    outbound((from, to) -> network.cut(to, from));
  }

  private void cutLink() {
    int other = dice.anyOf(others()).id();
    network.cut(other, victim.id());
    network.cut(victim.id(), other);
  }

  private void moveOneLead() {
    transfer(dice.anyOf(Groups.of(shard)), dice.anyOf(world.machines()));
  }

  /** As if it had won the state's election while it took a snapshot of the stream. */
  private void starveStream() {
    int stream = Groups.stream(shard);
    var heirs = others().stream().filter(each -> hosts(each, stream)).toList();
    transfer(stream, dice.anyOf(heirs));
    world.simulation.runFor(PLANNED_MILLIS);
    network.starve(victim.id(), Ports.raft(stream));
    world.simulation.afterMillis(
        dice.between(0, 1_000), () -> transfer(Groups.state(shard), victim));
  }

  /** The newcomer stops taking one group's entries, at some moment of the move. */
  private void drainAndStarve() {
    int group = dice.anyOf(Groups.of(shard));
    var outsiders = others().stream().filter(each -> !hosts(each, group)).toList();
    operator.drain(victim);
    int delayMillis = dice.between(0, 600);
    world.comesTrue(LASTS_MILLIS, () -> outsiders.stream().anyMatch(each -> hosts(each, group)));
    world.simulation.runFor(delayMillis);
    outsiders.forEach(each -> network.starve(each.id(), Ports.raft(group)));
  }

  private static boolean hosts(Machine machine, int group) {
    return machine.boot().replicas().containsKey(group);
  }

  private void transfer(int group, Machine heir) {
    world
        .leader(group)
        .ifPresent(leader ->
            leader.boot().withReplica(group, replica -> replica.transferLeadership(heir.id())));
  }

  private void outbound(BiConsumer<Integer, Integer> fault) {
    others().forEach(other -> fault.accept(victim.id(), other.id()));
  }

  private List<Machine> others() {
    return world.machines().stream().filter(each -> !each.equals(victim)).toList();
  }
}
