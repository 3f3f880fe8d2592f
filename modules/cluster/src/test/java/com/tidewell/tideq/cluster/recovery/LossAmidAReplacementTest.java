package com.tidewell.tideq.cluster.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Sets;
import com.tidewell.tideq.api.Call;
import com.tidewell.tideq.cluster.placement.Groups;
import com.tidewell.tideq.raft.Replica;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** Two disks are lost while a third node takes over a replica, and node 1 hears nothing of that. */
class LossAmidAReplacementTest extends UndoneMovesScenario {
  /** The learner is added, the two electorates are joint, and the old one has gone. */
  private static final List<Step> STEPS = List.of(new Step(4, 1), new Step(4, 2), new Step(3, 1));

  private record Step(int members, int electorates) {}

  /** One of the two watched nodes leads, and so has each step before the other. */
  static Stream<Arguments> moments() {
    return Sets.cartesianProduct(
            ImmutableSet.of(1, 2, 3),
            ImmutableSet.of(4, 5),
            ImmutableSet.of(0, 1),
            ImmutableSet.of(0, 1, 2))
        .stream()
        .map(moment -> Arguments.of(moment.toArray()));
  }

  @ParameterizedTest
  @MethodSource("moments")
  void shardElectsALeaderOrHasALossToAccept(int changes, int watched, int lateMillis, int spared) {
    var jobs = send(lost, 10);
    fallBehind(Behind.BOTH);
    var _ = cluster.begin(2, node -> node.admin().setDraining(1, true));
    var replica = cluster.node(watched).shards().getLast().stream().replica();
    // The joint step can last less than a millisecond, so this looks after every event.
    for (var step : STEPS.subList(0, changes))
      cluster.simulation.runUntil(60_000, () -> stepOf(replica).equals(step));
    if (lateMillis > 0) cluster.simulation.runFor(lateMillis);
    var others = new ArrayList<>(cluster.hosts(SHARD));
    others.removeFirst();
    others.remove(/* index */ spared);
    others.forEach(cluster::wipe);
    cluster.feedAll();
    others.forEach(cluster::start);
    cluster.simulation.runFor(20_000);

    if (cluster.leaders(Groups.CATALOG).isEmpty()) {
      cluster.on(3, node -> node.admin().acceptLoss(Groups.CATALOG_SHARD, Set.of()));
      cluster.simulation.runFor(20_000);
    }
    if (cluster.leaders(Groups.state(0)).isEmpty())
      cluster.on(3, node -> node.admin().acceptLoss(0, Set.of()));
    if (!succeeds(cluster.call(2, queue(lost), new Call.Count())))
      cluster.on(2, node -> node.admin().acceptLoss(SHARD, Set.of()));

    assertThat(drain(lost)).isEqualTo(jobs);
  }

  private static Step stepOf(Replica<?> replica) {
    var status = replica.status();
    return new Step(status.members().size(), status.electorates().size());
  }
}
