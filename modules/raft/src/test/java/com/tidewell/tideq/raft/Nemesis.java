package com.tidewell.tideq.raft;

import com.tidewell.tideq.raft.ReplicaStatus.Member;
import com.tidewell.tideq.simkit.SimNetwork.Weather;
import com.tidewell.tideq.simkit.Simulation;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/**
 * Draws faults and lets them pile up. It keeps to the fault model: a disk loses synced data only
 * while every voter is sound, and needs a running witness only for damage, or if it has been told
 * that it cannot go back.
 */
final class Nemesis {
  private final World world;
  private final SimulatedNodes<List<Ledger>> nodes;
  private final Simulation simulation;
  private final RandomGenerator random;
  private final Map<Integer, SimulatedNodes.Image> images = new HashMap<>();

  Nemesis(World world) {
    this.world = world;
    nodes = world.nodes;
    simulation = world.simulation;
    random = world.random;
  }

  void strike() {
    int group = world.anyOf(World.GROUPS);
    int leader = nodes.currentLeader(group);
    int node = leader != 0 && random.nextInt(3) == 0 ? leader : world.anyOf(nodes.ids());
    int other = world.anyOf(nodes.ids());
    switch (random.nextInt(26)) {
      case 0 -> nodes.crash(node);
      case 1 -> nodes.powerCut(node);
      case 2 -> nodes.disk(node).crashAfter(random.nextInt(30), random.nextBoolean());
      case 3 -> powerCutAndRestart(List.of(node));
      case 4 -> powerCutAndRestart(nodes.ids());
      case 5 -> nodes.pause(node);
      case 6 -> nodes.isolate(node);
      case 7 -> nodes.network().cut(node, other);
      case 8 -> nodes.network().cut(other, node);
      case 9 -> nodes.network().delay(node, other, random.nextInt(400));
      case 10 -> nodes.network().setWeather(Weather.FOUL);
      case 11 -> nodes.disk(node).stall(random.nextInt(5_000));
      case 12 -> nodes.disk(node).setLatency(1_000, 50_000);
      case 13 -> nodes.process(node).jumpWallClock(random.nextLong(-1L << 30, 1L << 30));
      case 14 -> onLeader(group, replica -> replica.transferLeadership(other));
      case 15, 16, 17 -> onLeader(group, replica -> changeSeat(replica, other));
      case 18 -> images.put(node, nodes.image(node));
      case 19, 20 -> loseData(node);
      case 21 -> revive(node);
      case 22 -> nodes.heal();
      case 23 -> nodes.ids().forEach(this::revive);
      default -> mendAll();
    }
    simulation.runFor(random.nextInt(random.nextBoolean() ? 20 : 1_500));
  }

  void mendAll() {
    nodes.heal();
    nodes.network().setWeather(Weather.FAIR);
    for (int node : nodes.ids()) {
      nodes.disk(node).stall(0);
      nodes.disk(node).setLatency(30, 300);
      revive(node);
    }
  }

  private void revive(int node) {
    nodes.disk(node).cancelCrash();
    if (nodes.isUp(node)) nodes.resume(node);
    else nodes.restart(node);
  }

  private void powerCutAndRestart(List<Integer> victims) {
    victims.forEach(nodes::powerCut);
    victims.forEach(this::revive);
  }

  private void onLeader(int group, Consumer<Replica<Outcomes<Integer>>> action) {
    int leader = nodes.currentLeader(group);
    if (leader != 0) action.accept(world.replica(leader, group));
  }

  /** The goal differs from the present members by one seat, and has at least three voters. */
  private void changeSeat(Replica<Outcomes<Integer>> leader, int node) {
    var voters = new ArrayList<>(voters(leader));
    var learners = new ArrayList<>(learners(leader));
    if (voters.contains(node)) {
      if (voters.size() > 3) voters.remove(Integer.valueOf(node));
    } else if (learners.remove(Integer.valueOf(node))) {
      if (random.nextBoolean()) voters.add(node);
      else voters.set(voters.indexOf(world.anyOf(voters)), node);
    } else {
      learners.add(node);
    }
    leader.reconfigure(new MembershipGoal(voters, learners), _ -> {});
  }

  private void loseData(int node) {
    mendAll();
    simulation.runFor(1_500);
    if (!World.GROUPS.stream().allMatch(this::isSound)) return;
    if (random.nextInt(8) == 0) {
      nodes.ids().forEach(nodes::crash);
      nodes.ids().forEach(each -> nodes.restoreCopy(each, nodes.image(each)));
      nodes.ids().forEach(this::revive);
      return;
    }
    var image = images.getOrDefault(node, nodes.image(node));
    leaveABystanderBehind(node);
    switch (random.nextInt(5)) {
      case 0 -> nodes.wipe(node);
      case 1 -> nodes.restoreCopy(node, image);
      case 2 -> beforeWitnesses(node, () -> nodes.rollBack(node, image));
      case 3 -> {
        nodes.putBack(node, image);
        if (random.nextBoolean()) nodes.disk(node).reboot();
      }
      default -> beforeWitnesses(node, () -> damage(node));
    }
    revive(node);
    if (random.nextBoolean()) {
      // The worst case: the bystander returns just as the one that could repair them goes.
      int leader = nodes.currentLeader(world.anyOf(World.GROUPS));
      if (leader != 0) nodes.crash(leader);
      nodes.heal();
    }
  }

  /** Makes the victim's copy one that a commit rests on. */
  private void leaveABystanderBehind(int victim) {
    int bystander = world.anyOf(nodes.ids());
    if (bystander != victim) nodes.isolate(bystander);
    simulation.runFor(1_500);
  }

  private void beforeWitnesses(int node, Runnable fault) {
    world.clientsRest = true;
    simulation.runFor(500);
    if (World.GROUPS.stream().anyMatch(group -> isInTouch(node, group))) {
      fault.run();
      revive(node);
      simulation.runFor(200);
    }
    world.clientsRest = false;
  }

  private void damage(int node) {
    nodes.crash(node);
    var disk = nodes.disk(node);
    var files = disk.files("log");
    if (files.isEmpty()) return;
    var file = world.anyOf(files);
    int position = random.nextInt(Math.max(1, disk.usedBytes(file)));
    switch (random.nextInt(4)) {
      case 0 -> disk.truncate(file, position);
      case 1 -> disk.delete(file);
      case 2 -> disk.corruptPages(true);
      default -> {
        if (disk.usedBytes(file) > 0) disk.flipBit(file, position);
      }
    }
  }

  private boolean isInTouch(int node, int group) {
    int leader = nodes.currentLeader(group);
    return leader != 0
        && world.replica(leader, group).status().members().stream()
            .anyMatch(member -> member.node() == node && member.active());
  }

  private boolean isSound(int group) {
    int leader = nodes.currentLeader(group);
    if (leader == 0) return false;
    var replica = world.replica(leader, group);
    // No change of members may be under way.
    var electorates = replica.status().electorates();
    return electorates.size() == 1
        && simulation.<Boolean>await(replica::drain)
        && simulation.<Boolean>await(replica::barrier)
        && replica.status().electorates().equals(electorates)
        && voters(replica).stream()
            .noneMatch(voter -> world.replica(voter, group).status().suspect());
  }

  private static List<Integer> learners(Replica<?> replica) {
    return replica.status().members().stream()
        .filter(member -> !member.voter())
        .map(Member::node)
        .toList();
  }

  private static List<Integer> voters(Replica<?> replica) {
    return replica.status().members().stream().filter(Member::voter).map(Member::node).toList();
  }
}
