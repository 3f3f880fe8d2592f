package com.tidewell.tideq.raft;

import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.raft.message.Message;
import com.tidewell.tideq.simkit.Simulation;
import com.tidewell.tideq.simkit.TappedPeers;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;

/** One group of ledgers founded by nodes 1 to 3, with the steps that stories are told in. */
public final class Trio {
  public static final int GROUP = 0;
  public static final List<Integer> FOUNDERS = List.of(1, 2, 3);

  public final SimulatedNodes<Ledger> nodes;
  public final Simulation simulation;

  /** Every message since the start, or since the test cleared it. */
  public final List<Message> sent = new ArrayList<>();

  public Trio(long seed) {
    this(seed, RaftSettings.defaults(), 0);
  }

  /** The spare nodes, from 4 on, wait to be added. */
  public Trio(long seed, RaftSettings settings, int spares) {
    nodes =
        new SimulatedNodes<>(
            seed,
            FOUNDERS.size() + spares,
            settings,
            node -> {
              var founders = FOUNDERS.contains(node.id()) ? FOUNDERS : List.<Integer>of();
              return new Ledger(
                  node.host(
                      GROUP,
                      founders,
                      TappedPeers.watching(node.peers(), Puppets::decode, sent::add)));
            });
    simulation = nodes.simulation();
  }

  static LongStream seeds() {
    return LongStream.range(0, 10);
  }

  public static List<Long> numbers(long first, long last) {
    return LongStream.rangeClosed(first, last).boxed().toList();
  }

  public int leader() {
    return nodes.leader(GROUP);
  }

  public int follower(int which) {
    return nodes.followers(GROUP).get(which);
  }

  public Replica<Outcomes<Integer>> replica(int node) {
    return nodes.get(node).replica;
  }

  public List<Long> values(int node) {
    return nodes.get(node).values;
  }

  public Proposal<Integer> propose(int node, long value) {
    return simulation.await(done ->
        replica(node)
            .propose(Ledger.command(value, 100), Replica.NO_DEADLINE, Outcomes.ofOne(done)));
  }

  /** Writes the numbers one by one through the leader. Each must succeed. */
  public void write(long first, long last) {
    for (long value = first; value <= last; value++) {
      assertThat(propose(leader(), value)).isInstanceOf(Proposal.Applied.class);
    }
  }

  public boolean barrier(int node) {
    return simulation.<Boolean>await(replica(node)::barrier);
  }

  /** What the node holds once a barrier passes on it. */
  public List<Long> read(int node) {
    simulation.runUntil(() -> isCurrent(node));
    assertThat(barrier(node)).isTrue();
    return values(node);
  }

  public <M extends Message> List<M> sent(Class<M> kind) {
    return sent.stream().filter(kind::isInstance).map(kind::cast).toList();
  }

  /** Asks the leader once, and lets the step take effect. */
  public boolean stepToward(MembershipGoal goal) {
    var leader = replica(leader());
    boolean reached = simulation.await(done -> leader.reconfigure(goal, done));
    if (!reached) simulation.runFor(100);
    return reached;
  }

  public void reach(MembershipGoal goal) {
    for (int tries = 0; !stepToward(goal); tries++) assertThat(tries).isLessThan(50);
  }

  public List<Integer> voters() {
    return replica(leader()).status().members().stream()
        .filter(ReplicaStatus.Member::voter)
        .map(ReplicaStatus.Member::node)
        .toList();
  }

  public boolean isSuspect(int node) {
    return replica(node).status().suspect();
  }

  public boolean hasLeader() {
    return nodes.currentLeader(GROUP) != 0;
  }

  private boolean isCurrent(int node) {
    int leader = nodes.currentLeader(GROUP);
    return leader != 0
        && !isSuspect(node)
        && replica(node).leader() == leader
        && replica(node).appliedIndex() == replica(leader).appliedIndex();
  }
}
