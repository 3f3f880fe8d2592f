package com.tidewell.tideq.cluster.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.api.Call;
import com.tidewell.tideq.cluster.placement.Groups;
import com.tidewell.tideq.raft.Replica;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** Two disks are lost while a third node takes over a replica, and node 1 hears nothing of that. */
class LossAmidAReplacementTest extends UndoneMovesScenario {
  static Stream<Arguments> moments() {
    return IntStream.rangeClosed(1, 3)
        .boxed()
        .flatMap(
            changes -> IntStream.range(0, 3).mapToObj(spared -> Arguments.of(changes, spared)));
  }

  @ParameterizedTest
  @MethodSource("moments")
  void shardElectsALeaderOrHasALossToAccept(int changes, int spared) {
    var jobs = send(lost, 10);
    fallBehind(Behind.BOTH);
    var _ = cluster.begin(2, node -> node.admin().setDraining(1, true));
    var replica = cluster.node(4).shards().getLast().stream().replica();
    for (int i = 0; i < changes; i++) {
      var before = membership(replica);
      cluster.eventually(60_000, 1, () -> !membership(replica).equals(before));
    }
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

  private static List<Object> membership(Replica<?> replica) {
    var status = replica.status();
    return List.of(status.members().size(), status.electorates());
  }
}
