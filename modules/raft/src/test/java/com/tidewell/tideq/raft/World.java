package com.tidewell.tideq.raft;

import static com.tidewell.tideq.raft.Replica.NO_DEADLINE;

import com.tidewell.tideq.base.Encodable;
import com.tidewell.tideq.simkit.SimProcess;
import com.tidewell.tideq.simkit.Simulation;
import com.tidewell.tideq.simkit.TappedPeers;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/** Five nodes and two groups on settings drawn from the seed, with clients that never rest. */
final class World {
  static final List<Integer> GROUPS = List.of(0, 1);
  private static final int NODES = 5;

  final SimulatedNodes<List<Ledger>> nodes;
  final Simulation simulation;
  final RandomGenerator random;
  boolean clientsRest;

  private final List<Invariants> invariants = List.of(new Invariants(), new Invariants());
  private final Map<Long, SimProcess> unanswered = new HashMap<>();
  private long lastCall;

  World(long seed) {
    var draw = new Simulation(~seed).random();
    var settings =
        RaftSettings.defaults()
            .withWindow(1 << draw.nextInt(4, 12), 1 << draw.nextInt(13, 20))
            .withBuffers(
                1 << draw.nextInt(12, 20), 1 << draw.nextInt(8, 14), 1 << draw.nextInt(10, 16));
    var founders =
        List.of(List.of(1, 2, 3), draw.nextBoolean() ? List.of(3, 2, 1) : List.of(5, 4, 3, 2, 1));
    nodes =
        new SimulatedNodes<>(
            seed,
            NODES,
            settings,
            node ->
                GROUPS.stream().map(group -> ledger(node, group, founders.get(group))).toList());
    simulation = nodes.simulation();
    random = simulation.random();
    callForEver();
  }

  Replica<Outcomes<Integer>> replica(int node, int group) {
    return nodes.get(node).get(group).replica;
  }

  <T> T anyOf(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }

  /** Demands that each group, now that all is well, takes writes and makes its members equal. */
  void demandProgress() {
    for (int group : GROUPS) {
      int committed = invariants.get(group).committed();
      simulation.runUntil(() -> invariants.get(group).committed() > committed + 10);
    }
    clientsRest = true;
    simulation.runFor(2L * RaftSettings.defaults().requestMillis() + 1_000);
    Invariants.require(
        unanswered.values().stream().noneMatch(SimProcess::isAlive), "every call is answered");
    for (int group : GROUPS) {
      var leader = replica(nodes.leader(group), group);
      simulation.runUntil(() ->
          leader.status().members().stream()
              .allMatch(
                  member -> member.active() && !member.suspect() && member.lagEntries() == 0));
      Invariants.require(
          simulation.<Verdict>await(leader::verify).allEqual(),
          "all members are compared and equal");
      for (var member : leader.status().members())
        invariants.get(group).settled(nodes.get(member.node()).get(group));
      Invariants.require(
          leader.timeMillis() <= simulation.nowMillis() + 100, "log time is never ahead");
    }
  }

  private Ledger ledger(SimulatedNodes.Node node, int group, List<Integer> founders) {
    var watch = invariants.get(group);
    var wiretap =
        TappedPeers.watching(
            node.peers(), Puppets::decode, message -> watch.sent(node.id(), message));
    return new Ledger(
        node.host(group, founders.contains(node.id()) ? founders : List.of(), wiretap),
        watch::applied);
  }

  private void callForEver() {
    simulation.afterMicros(random.nextInt(random.nextBoolean() ? 500 : 60_000), this::callForEver);
    int group = anyOf(GROUPS);
    int node = anyOf(nodes.ids());
    if (clientsRest || !nodes.isUp(node)) return;
    var ledger = nodes.get(node).get(group);
    // A paused node takes the call when it wakes.
    ledger.host.loop().execute(() -> call(nodes.process(node), ledger, invariants.get(group)));
  }

  private void call(SimProcess process, Ledger ledger, Invariants watch) {
    int kind = random.nextInt(200);
    if (kind == 0) {
      ledger.replica.verify(once(process, watch::verified));
    } else if (kind < 80) {
      int committed = watch.committed();
      ledger.replica.barrier(
          once(
              process,
              passed -> {
                if (passed) watch.read(committed, ledger);
              }));
    } else {
      write(process, ledger.replica, watch);
    }
  }

  private void write(SimProcess process, Replica<Outcomes<Integer>> replica, Invariants watch) {
    long deadline =
        random.nextInt(5) == 0 ? replica.timeMillis() + random.nextInt(200) : NO_DEADLINE;
    long first = lastCall + 1;
    var commands = new ArrayList<Encodable>();
    for (int n = random.nextInt(1, 4); n > 0; n--) {
      watch.proposed(++lastCall, deadline);
      commands.add(Ledger.command(lastCall, random.nextInt(random.nextInt(20) == 0 ? 5_000 : 100)));
    }
    Ledger.submit(
        replica,
        commands,
        deadline,
        once(
            process,
            outcomes -> {
              Invariants.require(outcomes.size() == commands.size(), "each command has an outcome");
              for (int i = 0; i < outcomes.size(); i++) watch.answered(first + i, outcomes.get(i));
            }));
  }

  private <T> Consumer<T> once(SimProcess process, Consumer<T> callback) {
    long call = ++lastCall;
    unanswered.put(call, process);
    return outcome -> {
      Invariants.require(unanswered.remove(call) != null, "a call is answered once");
      callback.accept(outcome);
    };
  }
}
