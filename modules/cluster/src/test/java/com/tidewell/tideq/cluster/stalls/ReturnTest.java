package com.tidewell.tideq.cluster.stalls;

import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.cluster.Node;
import com.tidewell.tideq.cluster.placement.Groups;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * Whether the cluster is better off with a node that has just returned, on nodes with a ceiling.
 */
class ReturnTest {
  private static final int BACK = 1;
  private static final int OWN = 2;

  /** More than two nodes carry, and less than three. */
  private static final int TOO_MUCH_PERCENT = 85;

  private final Rig rig = new Rig(Long.getLong("seed", 1), Rig.Size.THREE);

  @Test
  void aBusyNodeThatStillCompilesRelievesItsSwampedPartners() {
    killAndStart(TOO_MUCH_PERCENT);
    node().watchCompiler(rig.cluster.simulation::nowMillis, /* isCold= */ true);

    rig.cluster.eventually(8_000, () -> leads() == OWN);
    rig.finish();
  }

  @Test
  void aShardThatIsLevelDoesNotWaitForOneThatIsNot() {
    rig.cluster.starve(BACK, Groups.stream(shardsOf(2).findFirst().orElseThrow()));
    killAndStart(TOO_MUCH_PERCENT);

    rig.cluster.eventually(8_000, () -> leads() == OWN);
    rig.cluster.feedAll();
    rig.finish();
  }

  /** Its compiler has the core for most of the time. */
  @Test
  void aSwampedLeaderGivesALeadToANodeWithLateLoops() {
    killAndStart(TOO_MUCH_PERCENT);
    rig.strike(BACK, _ -> {});

    for (int round = 0; round < 80 && leads() == 0; round++) {
      rig.run(53);
      rig.cluster.process(BACK).pause();
      rig.run(90);
      rig.cluster.process(BACK).resume();
    }
    assertThat(leads()).isPositive();
    rig.finish();
  }

  @Test
  void partnersThatHaveRoomDoNotNeedItEvenAfterAHiccup() {
    killAndStart(45);
    rig.run(2_000);
    rig.eachPeer(BACK, id -> rig.cluster.process(id).pause());
    rig.run(200);
    rig.eachPeer(BACK, id -> rig.cluster.process(id).resume());

    for (int tick = 0; tick < 50; tick++) {
      rig.run(100);
      assertThat(node().isNeeded()).isFalse();
    }
  }

  /** A leader's code is not compiled yet. No node is ejected beside partners that are busy. */
  @Test
  void aNodeThatALeadSwampsGivesItBackAndAsksAgainLater() {
    killAndStart(45);
    rig.cluster.eventually(10_000, 10, () -> leads() == OWN);

    rig.eachPeer(BACK, id -> rig.cluster.process(id).setLoad(0.7));
    rig.cluster.process(BACK).setCpuShare(0.35);
    rig.cluster.eventually(3_000, 10, () -> leads() < OWN);
    rig.cluster.process(BACK).setCpuShare(1);

    rig.cluster.eventually(20_000, () -> leads() == OWN);
    assertThat(rig.finish().failed()).isZero();
  }

  private void killAndStart(int percent) {
    rig.strike(BACK, rig.cluster::kill);
    rig.offer(percent);
    rig.run(3_000);
    rig.start(BACK);
  }

  private Node node() {
    return rig.cluster.node(BACK);
  }

  private IntStream shardsOf(int id) {
    return IntStream.range(0, rig.size.shards)
        .filter(shard -> rig.cluster.node(2).placement(shard).preferred() == id);
  }

  private long leads() {
    var replicas = node().replicas();
    return shardsOf(BACK)
        .mapToObj(shard -> replicas.get(Groups.state(shard)))
        .filter(replica -> replica != null && replica.isLeader())
        .count();
  }
}
