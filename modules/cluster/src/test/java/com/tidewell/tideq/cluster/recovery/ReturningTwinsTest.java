package com.tidewell.tideq.cluster.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.cluster.TestCluster;
import com.tidewell.tideq.cluster.placement.Groups;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A shard's two replicas on a node that returns wait for each other, but no longer than needed. */
class ReturningTwinsTest {
  /** On five nodes, the catalog is on 1, 2 and 3, and this shard is on 1, 4 and 5. */
  private static final int SHARD = 1;

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void deleteOutlastsALossThoughNoAppendOfTheStreamsNewLeaderReachedTheSurvivor(long seed) {
    var cluster = new TestCluster(seed, 5, 2);
    var queue = cluster.queueOnEachShard(1).get(SHARD);
    cluster.send(2, queue, "deleted");
    cluster.simulation.runFor(2_000);
    cluster.kill(1);
    cluster.simulation.runFor(2_000);
    passLeadBetweenTheOthers(cluster);
    cluster.starve(1, Groups.stream(SHARD));
    cluster.start(1);
    cluster.simulation.runFor(500);

    passLeadBetweenTheOthers(cluster);
    assertThat(cluster.drain(2, queue)).containsExactly("deleted");
    cluster.simulation.runFor(500);
    cluster.kill(4, 5);
    cluster.feedAll();
    cluster.simulation.runFor(6_000);
    cluster.on(2, node -> node.admin().acceptLoss(SHARD, Set.of(4, 5)));
    cluster.simulation.runFor(5_000);

    assertThat(cluster.drain(2, queue)).isEmpty();
  }

  private static void passLeadBetweenTheOthers(TestCluster cluster) {
    cluster.passLead(SHARD, cluster.leader(SHARD) == 4 ? 5 : 4);
  }
}
