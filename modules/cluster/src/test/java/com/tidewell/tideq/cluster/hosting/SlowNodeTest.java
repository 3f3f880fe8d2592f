package com.tidewell.tideq.cluster.hosting;

import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.base.Ports;
import com.tidewell.tideq.cluster.TestCluster;
import com.tidewell.tideq.cluster.Traffic;
import com.tidewell.tideq.cluster.placement.Groups;
import com.tidewell.tideq.raft.Replica;
import com.tidewell.tideq.simkit.KnownBug;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Leads leave a node that is slow, and stay where they are when all are. */
class SlowNodeTest {
  private static final int SHARDS = 6;

  /** Sends that the nodes can do with none refused, once their work takes time. */
  private static final int CARRIED_PER_SECOND = 1_100;

  private final TestCluster cluster = new TestCluster(3, 3, SHARDS);
  private Traffic traffic;
  private int refusedInOverload;

  @BeforeEach
  void settle() {
    traffic = new Traffic(cluster);
    cluster.simulation.runFor(15_000);
    assertThat(shardsLedBy(1)).isEqualTo(2);
  }

  @AfterEach
  void noCallFailed() {
    traffic.stopAndCheck();
    assertThat(traffic.failed()).isEqualTo(refusedInOverload);
  }

  private long shardsLedBy(int id) {
    var replicas = cluster.node(id).replicas();
    return IntStream.range(0, SHARDS)
        .filter(
            shard -> Groups.of(shard).stream().allMatch(group -> replicas.get(group).isLeader()))
        .count();
  }

  private boolean leadsNothing(int id) {
    return cluster.node(id).replicas().values().stream().noneMatch(Replica::isLeader);
  }

  private List<Long> terms() {
    return cluster.node(2).replicas().values().stream().map(each -> each.status().term()).toList();
  }

  /** Stops the node for that long between runs of 5 ms, while the condition holds. */
  private void throttle(int id, int stopMillis, BooleanSupplier goesOn) {
    if (!goesOn.getAsBoolean()) return;
    cluster.process(id).pause();
    cluster.simulation.afterMillis(stopMillis, cluster.process(id)::resume);
    cluster.simulation.afterMillis(stopMillis + 5, () -> throttle(id, stopMillis, goesOn));
  }

  private void throttleFor(int id, int stopMillis, long millis) {
    long endMillis = cluster.simulation.nowMillis() + millis;
    throttle(id, stopMillis, () -> cluster.simulation.nowMillis() < endMillis);
  }

  private void setDisk(int id, int micros) {
    cluster.disk(id).setLatency(micros / 2, micros);
  }

  private void delayLinks(int id, int millis) {
    for (int other = 1; other <= 3; other++) {
      cluster.network.delay(id, other, millis);
      cluster.network.delay(other, id, millis);
    }
  }

  private List<Integer> slowNodes() {
    return cluster.running().stream().filter(cluster::isSlow).toList();
  }

  private void chargeForWork() {
    for (int id = 1; id <= 3; id++) cluster.process(id).chargePerTask(400);
    traffic.setRate(250);
    cluster.simulation.runFor(2_000);
  }

  @ParameterizedTest
  @ValueSource(ints = {20, 100})
  void leadsLeaveANodeWithSlowLinksWhichAloneAsksToBeSpared(int millis) {
    double calmMillis = traffic.p90MillisOver(3_000);

    delayLinks(1, millis);

    cluster.eventually(5_000, () -> leadsNothing(1) && cluster.isSlow(1));
    cluster.simulation.runFor(1_000);
    var terms = terms();
    assertThat(traffic.p90MillisOver(30_000)).isLessThan(2 * calmMillis);
    assertThat(terms()).isEqualTo(terms);
    assertThat(slowNodes()).containsExactly(1);

    cluster.network.heal();
    cluster.eventually(15_000, () -> shardsLedBy(1) == 2 && slowNodes().isEmpty());
  }

  @Test
  void leaderWhoseEntriesAreStuckInItsLinksHandsOverWithoutThem() {
    traffic.setRate(500);
    cluster.network.delayBulkFrom(1, 650);
    for (int shard = 0; shard < SHARDS; shard++) {
      if (cluster.leader(shard) == 1) cluster.network.starve(3, Ports.raft(Groups.stream(shard)));
    }

    cluster.eventually(5_000, () -> leadsNothing(1));

    cluster.network.heal();
  }

  /** As in a storm of retries: each node's last echoes are from before it began. */
  @Test
  void nodesThatAreAllStarvedWhileTheirLinksAreFullMarkNobody() {
    var terms = terms();

    for (int id = 1; id <= 3; id++) {
      throttleFor(id, 120, 3_000);
      cluster.starvePort(id, Ports.PULSE);
    }
    for (int look = 0; look < 10; look++) {
      cluster.simulation.runFor(200);
      assertThat(slowNodes()).isEmpty();
    }
    cluster.feedAll();
    cluster.simulation.runFor(3_000);

    assertThat(terms()).isEqualTo(terms);
  }

  @Test
  void slowLinksBetweenAllNodesOrOnlyOnePairMarkNobody() {
    var terms = terms();

    cluster.network.delay(1, 2, 60);
    cluster.simulation.runFor(8_000);
    assertThat(slowNodes()).isEmpty();
    for (int id = 1; id <= 3; id++) delayLinks(id, 30);
    cluster.simulation.runFor(8_000);

    assertThat(slowNodes()).isEmpty();
    assertThat(terms()).isEqualTo(terms);
  }

  @Test
  void leadsDoNotReturnWhileEveryLinkIsTooSlowForAQuickElection() {
    setDisk(1, 20_000);
    cluster.eventually(2_000, () -> leadsNothing(1));
    cluster.node(1).declineLeads(true);
    for (int millis = 50; millis <= 300; millis += 50) {
      for (int id = 1; id <= 3; id++) delayLinks(id, millis);
      cluster.simulation.runFor(2_000);
    }
    setDisk(1, 300);
    cluster.simulation.runFor(5_000);
    var terms = terms();

    cluster.node(1).declineLeads(false);

    cluster.simulation.runFor(40_000);
    assertThat(terms()).isEqualTo(terms);
    cluster.network.heal();
    cluster.eventually(15_000, () -> shardsLedBy(1) == 2);
  }

  @Test
  void nodeWithTooLittleOfAProcessorForItsWorkGivesWay() {
    chargeForWork();
    double calmMillis = traffic.p90MillisOver(3_000);

    cluster.process(1).setCpuShare(0.2);

    cluster.eventually(5_000, () -> leadsNothing(1) && cluster.isSlow(1));
    // Only a try can show whether it has recovered, and those soon become rare.
    cluster.simulation.runFor(50_000);
    var terms = terms();
    assertThat(traffic.p90MillisOver(60_000)).isLessThan(2 * calmMillis);
    assertThat(terms()).isEqualTo(terms);
    cluster.process(1).setCpuShare(1);
  }

  @Test
  void workThatTheNodesCanDoIsNeverRefused() {
    chargeForWork();

    traffic.setRate(CARRIED_PER_SECOND);
    cluster.simulation.runFor(6_000);

    assertThat(traffic.failed()).isZero();
  }

  @Test
  void moreWorkThanTheNodesCanDoMovesNoLeadAndMarksNobody() {
    chargeForWork();
    double calmMillis = traffic.p90MillisOver(3_000);
    var terms = terms();

    int servedBefore = traffic.acknowledged();
    traffic.setRate(4_000);
    assertThat(traffic.p90MillisOver(4_000)).isGreaterThan(10 * calmMillis);

    assertThat(traffic.acknowledged() - servedBefore).isGreaterThan(4 * CARRIED_PER_SECOND);
    assertThat(slowNodes()).isEmpty();
    traffic.setRate(250);
    // No call stays in line for longer.
    cluster.simulation.runFor(1_500);
    refusedInOverload = traffic.shed();
    assertThat(refusedInOverload).isLessThan(4 * 4_000 - 5 * CARRIED_PER_SECOND);
    assertThat(traffic.quickestShedMillis()).isGreaterThanOrEqualTo(1_000);
    cluster.simulation.runFor(1_500);
    assertThat(traffic.p90MillisOver(2_000)).isLessThan(2 * calmMillis);
    assertThat(terms()).isEqualTo(terms);
  }

  @Test
  void leadsLeaveASlowDiskForBothPeersAndReturnOnceItIsQuick() {
    setDisk(1, 20_000);

    cluster.eventually(2_000, () -> leadsNothing(1));
    cluster.simulation.runFor(100);
    var terms = terms();
    cluster.simulation.runFor(20_000);
    assertThat(terms()).isEqualTo(terms);
    assertThat(shardsLedBy(2)).isEqualTo(3);

    setDisk(1, 300);
    cluster.eventually(12_000, () -> shardsLedBy(1) == 2);
  }

  @Test
  void nodeWhoseDiskWasSlowStaysOutAWhileThoughAllRoundTripsAreLong() {
    for (int id = 1; id <= 3; id++) delayLinks(id, 7);
    cluster.simulation.runFor(5_000);

    setDisk(1, 100_000);

    cluster.eventually(3_000, () -> cluster.isSlow(1));
    setDisk(1, 300);
    cluster.simulation.runFor(4_000);
    assertThat(slowNodes()).containsExactly(1);
  }

  @Test
  void nodeWhoseLinksAreStillFarSlowerStaysOutThoughItsPartnersHaveSlowedToo() {
    delayLinks(1, 20);
    cluster.eventually(5_000, () -> cluster.isSlow(1));

    delayLinks(2, 15);
    delayLinks(1, 90);
    cluster.simulation.runFor(10_000);

    assertThat(slowNodes()).containsExactly(1);
    cluster.network.heal();
  }

  @Test
  void leadsLeaveAThrottledNodeAndStayAwayWhileItIsSlow() {
    throttleFor(1, 45, 20_000);

    cluster.eventually(2_000, () -> leadsNothing(1));
    cluster.simulation.runFor(100);
    var terms = terms();
    cluster.simulation.runFor(17_000);
    assertThat(terms()).isEqualTo(terms);

    cluster.eventually(15_000, () -> shardsLedBy(1) == 2);
  }

  @Test
  void nodeThatIsSlowAgainAndAgainGivesWayAsSoonEachTime() {
    for (int round = 0; round < 5; round++) {
      throttleFor(1, 45, 3_000);
      cluster.eventually(2_000, () -> leadsNothing(1));
      cluster.simulation.runFor(25_000);
    }
  }

  @Test
  void nodeThatHasLedWellSinceABadSpellGivesWayAtOnce() {
    throttleFor(1, 45, 80_000);
    for (int second = 0; second < 80; second++) {
      for (int id = 2; id <= 3; id++) {
        for (var shard : cluster.node(id).shards())
          shard.loop().execute(() -> shard.stream().replica().transferLeadership(1));
      }
      cluster.simulation.runFor(1_000);
    }
    cluster.eventually(40_000, () -> shardsLedBy(1) == 2 && !cluster.isSlow(1));
    cluster.simulation.runFor(15_000);

    throttleFor(1, 45, 3_000);

    cluster.eventually(2_000, () -> leadsNothing(1));
  }

  @Test
  void overloadOfAllNodesMovesNoLeadAsItBeginsOrEnds() {
    var terms = terms();

    for (int id = 1; id <= 3; id++) {
      setDisk(id, 10_000 * id);
      throttleFor(id, 45, 10_000);
      cluster.simulation.runFor(120);
    }
    cluster.simulation.runFor(10_000);
    for (int id = 1; id <= 3; id++) setDisk(id, 300);
    cluster.simulation.runFor(3_000);

    assertThat(terms()).isEqualTo(terms);
  }

  @Test
  void slowestOfThreeBusyNodesKeepsItsLeads() {
    var terms = terms();

    throttleFor(2, 15, 6_000);
    throttleFor(3, 15, 6_000);
    throttleFor(1, 180, 5_000);
    cluster.simulation.runFor(8_000);

    assertThat(terms()).isEqualTo(terms);
  }

  @Test
  @KnownBug(
      "A slow node keeps its shards if only its links to clients are slow, or the others cannot take over")
  void leadsLeaveANodeWithSlowLinksThoughItsPeersAreOverloaded() {
    cluster.process(2).setLoad(0.9);
    cluster.process(3).setLoad(0.9);
    throttleFor(2, 15, 32_000);
    throttleFor(3, 15, 32_000);
    cluster.simulation.runFor(2_000);

    delayLinks(1, 100);

    cluster.eventually(30_000, () -> leadsNothing(1));
  }

  @Test
  void nodeWhoseRoundTripsAreOftenALittleLongerComesToLeadLess() {
    for (int step = 0; step < 750; step++) {
      cluster.network.delayBulkFrom(1, step % 5 == 0 ? 0 : 8);
      cluster.simulation.runFor(100);
    }

    assertThat(shardsLedBy(1)).isEqualTo(1);
    assertThat(slowNodes()).isEmpty();
  }

  @Test
  void nodeThatIsOnlyALittleFartherAwayKeepsItsLeads() {
    var terms = terms();

    cluster.network.delayBulkFrom(1, 8);
    cluster.simulation.runFor(75_000);

    assertThat(terms()).isEqualTo(terms);
  }

  @Test
  void whileAllLinksAreFullALateHeartbeatDeposesNobody() {
    for (int id = 1; id <= 3; id++) cluster.network.delayBulkFrom(id, 100);
    cluster.simulation.runFor(20_000);
    var terms = terms();

    cluster.process(1).pause();
    cluster.simulation.runFor(450);
    cluster.process(1).resume();
    cluster.simulation.runFor(1_000);

    assertThat(terms()).isEqualTo(terms);
  }

  @Test
  void onceFullLinksHaveClearedASilentLeaderIsReplacedAsSoonAsEver() {
    for (int id = 1; id <= 3; id++) cluster.network.delayBulkFrom(id, 100);
    cluster.simulation.runFor(20_000);
    for (int id = 1; id <= 3; id++) cluster.network.delayBulkFrom(id, 0);
    cluster.simulation.runFor(15_000);

    cluster.process(1).pause();
    cluster.simulation.runFor(450);

    assertThat(shardsLedBy(2) + shardsLedBy(3)).isEqualTo(SHARDS);
    cluster.process(1).resume();
  }

  @Test
  void nodeWithTheQueueKeepsItsLeadsUntilItsPeersHaveTimeToSpare() {
    var terms = terms();
    for (int id = 1; id <= 3; id++) cluster.process(id).setLoad(0.9);

    throttleFor(1, 45, 8_000);
    cluster.simulation.runFor(5_000);
    assertThat(terms()).isEqualTo(terms);

    for (int id = 1; id <= 3; id++) cluster.process(id).setLoad(0.5);
    cluster.eventually(2_000, () -> leadsNothing(1));
  }

  @Test
  void nodeThatIsDeniedItsProcessorGivesWayEvenToBusyPeers() {
    cluster.process(2).setLoad(0.9);
    cluster.process(3).setLoad(0.9);

    throttleFor(1, 45, 5_000);

    cluster.eventually(2_000, () -> leadsNothing(1));
  }

  @Test
  void twoBusyNodesDoNotPileTheirLeadsOnTheThird() {
    var terms = terms();

    throttleFor(1, 45, 5_000);
    throttleFor(2, 45, 5_000);
    cluster.simulation.runFor(8_000);

    assertThat(terms()).isEqualTo(terms);
  }

  @Test
  void oneStallOfADiskMovesNoLead() {
    var terms = terms();

    cluster.disk(1).stall(600);
    cluster.simulation.runFor(3_000);

    assertThat(terms()).isEqualTo(terms);
  }

  @Test
  void nodeThatDeclinesIsGivenNoLeadUntilItIsWilling() {
    cluster.kill(1);
    cluster.simulation.runFor(1_000);
    cluster.start(1);

    cluster.node(1).declineLeads(true);
    cluster.simulation.runFor(20_000);
    assertThat(leadsNothing(1)).isTrue();

    cluster.node(1).declineLeads(false);
    cluster.eventually(9_000, () -> shardsLedBy(1) == 2);
  }

  @Test
  void nodeThatEachLeadSlowsIsGivenNoSecond() {
    cluster.kill(1);
    cluster.simulation.runFor(1_000);
    cluster.start(1);

    cluster.eventually(15_000, () -> !leadsNothing(1));
    throttle(1, 45, () -> !leadsNothing(1));

    cluster.eventually(
        2_000,
        () -> {
          assertThat(shardsLedBy(1)).isLessThan(2);
          return leadsNothing(1);
        });
  }
}
