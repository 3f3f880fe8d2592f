package com.tidewell.tideq.cluster.hosting;

import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.api.Queue;
import com.tidewell.tideq.cluster.TestCluster;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A leader is not ejected for the lateness that its shard would cause anywhere. */
class HotShardTest {
  private final TestCluster cluster = new TestCluster(5, 3, 3);
  private List<Queue> queues;
  private Queue hot;
  private int leader;

  @BeforeEach
  void settle() {
    queues = cluster.queueOnEachShard(1);
    cluster.simulation.runFor(15_000);
    hot = queues.getFirst();
    leader = cluster.leader(TestCluster.shardOf(hot));
  }

  /** 2,000 a second. */
  private void keepSendingTo(Queue queue) {
    var _ = cluster.call(leader % 3 + 1, queue, cluster.sendOf("job"));
    cluster.simulation.afterMicros(500, () -> keepSendingTo(queue));
  }

  private void keepLeaderLate() {
    cluster.process(leader).pause();
    cluster.simulation.afterMillis(45, cluster.process(leader)::resume);
    cluster.simulation.afterMillis(50, this::keepLeaderLate);
  }

  @Test
  void aLeaderThatItsHotShardMakesLateKeepsItsLeads() {
    keepSendingTo(hot);
    cluster.process(leader).setLoad(0.95);
    keepLeaderLate();

    for (int look = 0; look < 20; look++) {
      cluster.simulation.runFor(250);
      assertThat(cluster.isSlow(leader)).isFalse();
    }
    assertThat(cluster.leader(TestCluster.shardOf(hot))).isEqualTo(leader);
  }

  @Test
  void aHotShardLeavesALeaderThatIsDeniedItsProcessor() {
    keepSendingTo(hot);
    keepLeaderLate();

    cluster.eventually(2_000, () -> cluster.leader(TestCluster.shardOf(hot)) != leader);
  }

  @Test
  void aLeaderThatAloneIsLateWithTheSameWorkAsItsPartnersGivesWay() {
    queues.forEach(this::keepSendingTo);
    cluster.process(leader).setLoad(0.95);
    keepLeaderLate();

    cluster.eventually(2_000, () -> cluster.leader(TestCluster.shardOf(hot)) != leader);
  }
}
