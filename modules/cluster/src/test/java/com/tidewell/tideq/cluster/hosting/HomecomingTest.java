package com.tidewell.tideq.cluster.hosting;

import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.cluster.TestCluster;
import com.tidewell.tideq.cluster.placement.Groups;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class HomecomingTest {
  private static final int SHARDS = 12;
  private static final int OWN = SHARDS / 3;
  private static final double AT_EASE = 0.4;
  private static final double FULL = 0.9;

  private final TestCluster cluster = new TestCluster(7, 3, SHARDS);

  @BeforeEach
  void awaitEvenLeads() {
    cluster.eventually(10_000, () -> leadsOf(2) == OWN);
    cluster.simulation.runFor(3_000);
  }

  @Test
  void aNodeThatItsFirstLeadFillsTakesNoMoreUntilItHasRoom() {
    restart(2, AT_EASE);
    cluster.eventually(5_000, 20, () -> leadsOf(2) == 1);

    cluster.process(2).setLoad(FULL);
    cluster.simulation.runFor(10_000);
    assertThat(leadsOf(2)).isEqualTo(1);

    cluster.process(2).setLoad(AT_EASE);
    cluster.eventually(9_000, () -> leadsOf(2) == OWN);
  }

  @Test
  void aNodeTakesNoSecondLeadUntilTheCodeOfItsFirstIsCompiled() {
    restart(2, AT_EASE);
    long warmMillis = cluster.simulation.nowMillis() + 15_000;
    cluster
        .node(2)
        .watchCompiler(() -> Math.min(cluster.simulation.nowMillis(), warmMillis), false);

    cluster.simulation.runFor(15_000);
    assertThat(leadsOf(2)).isEqualTo(1);

    cluster.eventually(9_000, () -> leadsOf(2) == OWN);
  }

  @Test
  void aNodeThatKeepsStandingStillTakesNoLead() {
    restart(2, AT_EASE);

    for (int pauses = 0; pauses < 10; pauses++) {
      cluster.simulation.runFor(800);
      cluster.process(2).pause();
      cluster.simulation.runFor(280);
      cluster.process(2).resume();
      assertThat(leadsOf(2)).isZero();
    }
    cluster.eventually(15_000, () -> leadsOf(2) == OWN);
  }

  /** Its loops had nothing to do in the cut. */
  @ParameterizedTest
  @ValueSource(doubles = {0, AT_EASE})
  void aNodeThatWasCutOffTakesNoLeadWhileAnotherOfItsShardsIsBehind(double load) {
    var queues = cluster.queueOnEachShard(1);
    var lagging =
        queues.stream().filter(queue -> cluster.leader(TestCluster.shardOf(queue)) == 1).toList();
    cluster.process(2).setLoad(load);
    cluster.network.isolate(2);
    cluster.simulation.runFor(3_000);
    cluster.send(1, lagging.getFirst(), "missed");
    cluster.starve(2, Groups.stream(TestCluster.shardOf(lagging.getFirst())));

    cluster.network.heal();
    // An idle node does not measure its links anew.
    for (int sends = 0; sends < 100; sends++) {
      cluster.send(1, lagging.getLast(), "job");
      cluster.simulation.runFor(100);
    }
    assertThat(leadsOf(2)).isZero();

    cluster.feedAll();
    cluster.eventually(15_000, () -> leadsOf(2) == OWN);
  }

  @Test
  void itsPartnersMayStopOnlyOnceItHasItsLeadsBack() {
    restart(2, AT_EASE);
    cluster.awaitReady();
    cluster.simulation.runFor(500);

    assertThat(obstaclesToStop(3))
        .containsExactly("Node 2 is stopping, warming up, or still taking its leads back.");
    assertThat(obstaclesToStop(2)).isEmpty();

    cluster.eventually(15_000, () -> obstaclesToStop(3).isEmpty());
    assertThat(leadsOf(2)).isEqualTo(OWN);
  }

  @Test
  void aNodeThatIsNeverWellGetsItsLeadsInTheEnd() {
    restart(2, FULL);

    cluster.eventually(42_000, () -> leadsOf(2) == OWN && obstaclesToStop(3).isEmpty());
  }

  @Test
  void everyShardHasALeaderSoonIfAPartnerDiesMeanwhile() {
    restart(2, FULL);
    cluster.node(2).watchCompiler(() -> 0, /* isCold= */ true);
    cluster.awaitReady();
    cluster.simulation.runFor(1_000);

    cluster.kill(3);

    cluster.eventually(1_000, () -> leadsOf(1) + leadsOf(2) == SHARDS);
  }

  @ParameterizedTest
  @CsvSource({"true, 0", "false, 2"})
  void onlyAWarmNodeTakesTheLeadsOfAPartnerThatStopsMeanwhile(boolean isCold, int least) {
    restart(2, FULL);
    cluster.node(2).watchCompiler(() -> 0, isCold);
    cluster.awaitReady();
    cluster.simulation.runFor(1_000);

    cluster.simulation.<Boolean>await(done -> cluster.node(3).handOver(() -> done.accept(true)));
    cluster.simulation.runFor(1_000);

    assertThat(leadsOf(2)).isBetween((long) least, 2L * least);
  }

  private void restart(int id, double load) {
    cluster.kill(id);
    cluster.simulation.runFor(3_000);
    cluster.start(id);
    cluster.process(id).setLoad(load);
  }

  private long leadsOf(int id) {
    var replicas = cluster.node(id).replicas();
    return IntStream.range(0, SHARDS)
        .mapToObj(shard -> replicas.get(Groups.state(shard)))
        .filter(replica -> replica != null && replica.isLeader())
        .count();
  }

  private List<String> obstaclesToStop(int id) {
    return cluster.on(1, node -> node.admin().obstaclesToStop(id));
  }
}
