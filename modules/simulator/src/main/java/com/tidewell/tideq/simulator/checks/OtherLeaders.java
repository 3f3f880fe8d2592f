package com.tidewell.tideq.simulator.checks;

import com.tidewell.tideq.base.Ports;
import com.tidewell.tideq.raft.message.Message.TakeOver;
import com.tidewell.tideq.simkit.SimNetwork.Parcel;
import com.tidewell.tideq.simulator.world.Machine;
import com.tidewell.tideq.simulator.world.World;
import java.util.HashSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.LongStream;

/**
 * Demands that other nodes lead every group 2 s after one was struck. A group may have no leader
 * then only because one of them is handing it to another.
 */
final class OtherLeaders {
  static final int LEADS_GONE_MILLIS = 2_000;

  private static final int HANDOVER_MILLIS = 100;

  private final World world;
  private final Machine victim;
  private final String fault;
  private final Set<Parcel> overheard = new HashSet<>();

  OtherLeaders(World world, Machine victim, String fault) {
    this.world = world;
    this.victim = victim;
    this.fault = fault;
  }

  void demand() {
    world.network.overhearUrgent(overheard::add);
    world.simulation.runFor(LEADS_GONE_MILLIS - HANDOVER_MILLIS);
    var passingTerms = new TreeMap<Integer, Long>();
    for (int group : world.groups()) {
      if (anotherLeads(group)) passingTerms.put(group, term(group));
    }
    world.simulation.runFor(HANDOVER_MILLIS);
    passingTerms.keySet().removeIf(group -> world.leader(group).isPresent());
    for (int group : world.groups())
      require(passingTerms.containsKey(group) || anotherLeads(group), group);
    world.simulation.runFor(HANDOVER_MILLIS);
    passingTerms.forEach((group, term) -> {
      require(anotherLeads(group) && wasHandedOverSince(group, term), group);
      world.trace.count("handovers excused", 1);
    });
    world.network.overhearUrgent(_ -> {});
  }

  private boolean wasHandedOverSince(int group, long firstTerm) {
    return firstTerm < term(group)
        && LongStream.range(firstTerm, term(group))
            .mapToObj(term -> new Parcel(Ports.raft(group), new TakeOver(term).toBytes()))
            .allMatch(overheard::contains);
  }

  private long term(int group) {
    return world.leaderStatus(group).orElseThrow().term();
  }

  private boolean anotherLeads(int group) {
    return !world.leader(group).orElse(victim).equals(victim);
  }

  private void require(boolean holds, int group) {
    if (holds) return;
    throw new AssertionError(
        "stall: %d ms after the %s of %s, no other node leads group %d"
            .formatted(LEADS_GONE_MILLIS, fault, victim, group));
  }
}
