package com.tidewell.tideq.stream;

import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.raft.Terms;
import com.tidewell.tideq.raft.election.Succession.Fitness;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class VoteFirstTest {
  private static final long ORDERS = 7;
  private static final int BACKLOG = 3_000;

  private SimulatedStream cluster = new SimulatedStream(1);
  private int leader;
  private int other;
  private int wiped;

  @Test
  void replicaVotesBeforeItHasTheBodiesAndThenFetchesThem() {
    gather();
    rebuildUpToItsVote();

    assertThat(cluster.on(wiped).isFilling()).isTrue();
    assertThat(health(wiped).isFullCopy()).isFalse();
    assertThat(health(wiped).missing()).isGreaterThan(BACKLOG * 8 / 10);
    cluster.simulation.runFor(1_500);
    assertThat(cluster.nodes.storage(wiped).stats().expected().bytes()).isGreaterThan(1 << 20);
    assertThat(cluster.on(wiped).held().liveBytes())
        .as("a backup would otherwise store the shard anew")
        .isGreaterThan(cluster.on(leader).held().liveBytes() * 9 / 10);

    fill();
    assertThat(cluster.nodes.storage(wiped).stats().expected().bytes()).isZero();
    cluster.assertHoldsIntact(wiped, ORDERS, BACKLOG);
  }

  @Test
  void fillKeepsSeveralBatchesUnderWayFromBothPeers() {
    gather();
    rebuildUpToItsVote();
    for (int peer : List.of(leader, other)) {
      cluster.nodes.network().delay(peer, wiped, 40);
      cluster.faults(peer).reads = 0;
    }
    long beganMillis = cluster.simulation.nowMillis();

    cluster.faults(wiped).backedUpAfterCopies = Long.MAX_VALUE;
    cluster.simulation.runUntil(() -> health(wiped).isFullCopy());

    // One batch at a time would take 85 round trips.
    assertThat(cluster.simulation.nowMillis() - beganMillis).isLessThan(45 * 40);
    for (int peer : List.of(leader, other))
      assertThat(cluster.faults(peer).reads).isGreaterThan(BACKLOG / 4);
  }

  @Test
  void fillGivesWayToOtherSnapshotsOnlyForAWhile() {
    gather(20 * BACKLOG);
    rebuildUpToItsVote();
    var member = cluster.nodes.get(wiped);
    cluster.faults(wiped).backedUpAfterCopies = Long.MAX_VALUE;

    for (int tenth = 0; tenth < 600; tenth++) {
      member.loop().execute(member.storage()::noteBulkPages);
      cluster.simulation.runFor(100);
    }

    assertThat(health(wiped)).isEqualTo(BodyHealth.WHOLE);
  }

  @Test
  void nodeIsReluctantToLeadForAsLongAsItsFillGainsGround() {
    gather(4 * BACKLOG);
    rebuildUpToItsVote();
    var succession = cluster.on(leader).replica().succession();
    cluster.simulation.runUntil(() -> succession.fitness(wiped) == Fitness.FIT);
    for (int peer : List.of(leader, other)) cluster.nodes.network().delay(wiped, peer, 100);

    cluster.faults(wiped).backedUpAfterCopies = Long.MAX_VALUE;
    cluster.simulation.runFor(2_000);

    assertThat(cluster.on(wiped).isFilling()).isTrue();
    assertThat(succession.fitness(wiped)).isEqualTo(Fitness.RELUCTANT);
    cluster.nodes.heal();
    fill();
    cluster.simulation.runUntil(() -> succession.fitness(wiped) == Fitness.FIT);
  }

  @Test
  void streamServesOnWhenASecondNodeFailsDuringTheFill() {
    gather();
    rebuildUpToItsVote();

    cluster.nodes.powerCut(leader);
    cluster.appendAll(ORDERS, BACKLOG + 1, BACKLOG + 10);

    assertThat(cluster.read(wiped, ORDERS, 2_000)).isEqualTo(SimulatedStream.body(2_000));
    fill();
    cluster.assertHoldsIntact(wiped, ORDERS, BACKLOG + 10);
  }

  @Test
  void secondRebuildTakesEveryBodyBeforeItsVoteSoThatAThirdLosesNone() {
    gather();
    rebuildUpToItsVote();

    wipe(leader);
    cluster.faults(leader).backedUpAfterCopies = 500;
    cluster.simulation.runFor(5_000);
    assertThat(hasVote(leader)).isFalse();
    cluster.faults(leader).backedUpAfterCopies = Long.MAX_VALUE;
    cluster.simulation.runUntil(() -> hasVote(leader));
    wipe(other);

    fill();
    for (int node : cluster.nodes.ids()) cluster.assertHoldsIntact(node, ORDERS, BACKLOG);
  }

  @Test
  void secondRebuildWaitsForTheFullReplicaThoughItsDonorDeniesTheBodies() {
    gather();
    rebuildUpToItsVote();
    handLeadToTheFillingReplica();

    cluster.nodes.network().cut(other, leader);
    wipe(leader);
    cluster.simulation.runFor(120_000);
    assertThat(hasVote(leader)).isFalse();

    cluster.nodes.heal();
    cluster.simulation.runUntil(() -> hasVote(leader));
    wipe(other);
    fill();
    for (int node : cluster.nodes.ids()) cluster.assertHoldsIntact(node, ORDERS, BACKLOG);
  }

  @Test
  void fillIsNotGivenUpOnTheWordOfTwoReplicasThatWereRebuiltInTurn() {
    gather();
    rebuildUpToItsVote();
    handLeadToTheFillingReplica();

    askInVainWhileRebuilding(leader, other);
    cluster.faults(wiped).backedUpAfterCopies = 0;
    cluster.faults(leader).backedUpAfterCopies = Long.MAX_VALUE;
    cluster.simulation.runUntil(() -> hasVote(leader));
    askInVainWhileRebuilding(other, leader);

    assertThat(health(wiped).lost()).isZero();
    assertThat(health(wiped).isFullCopy()).isFalse();
    assertThat(cluster.on(wiped).isFilling()).isTrue();
  }

  @Test
  void lossThatIsAcceptedAmidAFillNeedsOnlyOneOfTheOtherNodes() {
    acceptLossAmidTheFill();

    cluster.simulation.runFor(300_000);
    assertThat(hasVote(leader)).isTrue();
    assertThat(health(leader).missing()).isEqualTo(health(wiped).missing()).isPositive();
  }

  @Test
  void andItHasASecondVoterWithinSeconds() {
    acceptLossAmidTheFill();

    cluster.simulation.runFor(30_000);
    assertThat(hasVote(leader)).isTrue();
  }

  @Test
  void butWithNoLossAcceptedEveryBatchWaitsForASilentReplica() {
    gather();
    cluster.faults(leader).backedUpAfterCopies = 0;
    cluster.nodes.get(leader).storage().damageAll();
    cluster.nodes.network().cut(other, wiped);
    wipe(wiped);

    cluster.simulation.runFor(30_000);

    assertThat(hasVote(wiped)).isFalse();
  }

  @Test
  void whichItHasOnceTheLastNodeIsBackWithAnEmptyDisk() {
    acceptLossAmidTheFill();
    wipe(other);

    cluster.simulation.runFor(30_000);
    assertThat(hasVote(leader)).isTrue();
  }

  @Test
  void replicaThatIsBehindPledgesNothing() {
    gather();
    cluster.faults(other).backedUpAfterCopies = 0;
    cluster.nodes.crash(other);
    cluster.appendAll(ORDERS, BACKLOG + 1, 2 * BACKLOG);
    cluster.nodes.restart(other);

    assertIsRebuiltWholeOrNotAtAll();
  }

  @Test
  void norDoesOneThatKnowsOfABadBody() {
    gather();
    cluster.faults(other).backedUpAfterCopies = 0;
    cluster.nodes.get(other).storage().damageAll();
    cluster.nodes.isolate(other);
    assertThat(cluster.read(other, ORDERS, 1)).isNull();
    cluster.nodes.heal();

    assertIsRebuiltWholeOrNotAtAll();
  }

  @Test
  void norOneThatHasLostAFileAndYetToReadIt() {
    gather();
    cluster.simulation.runFor(60_000);
    cluster.faults(other).backedUpAfterCopies = 0;
    cluster.nodes.crash(other);
    var disk = cluster.nodes.disk(other);
    disk.delete(disk.find("log", SimulatedStream.body(2_000)).getLast().file());
    cluster.nodes.restart(other);
    cluster.simulation.runFor(3_000);
    assertThat(cluster.nodes.storage(other).stats().damagedSegments()).isOne();

    assertIsRebuiltWholeOrNotAtAll();
  }

  @Test
  void nodeWithoutRoomForTheBodiesTakesNoVote() {
    gather();
    cluster.nodes.disk(wiped).setCapacity(1_800_000);

    assertIsRebuiltWholeOrNotAtAll();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
  void powerCutsAndReleasesAmidTheFillLoseNothingAndLeaveNothing(long seed) {
    cluster = new SimulatedStream(seed);
    gather();
    var random = cluster.simulation.random();
    wipe(wiped);
    cluster.simulation.runFor(10);
    for (long cut = 0; cut < 12; cut++) {
      if (cut > 0) cluster.nodes.restart(wiped);
      long copies = cluster.faults(wiped).copies + random.nextInt(1, 400);
      long endMillis = cluster.simulation.nowMillis() + random.nextInt(3_000);
      cluster.simulation.runUntil(() ->
          cluster.faults(wiped).copies >= copies || cluster.simulation.nowMillis() >= endMillis);
      cluster.release(ORDERS, 200 * cut + 1, 200 * cut + 100);
      cluster.nodes.powerCut(wiped);
    }
    cluster.nodes.restart(wiped);

    cluster.catchUp(wiped);
    fill();
    cluster.assertHoldsIntact(wiped, ORDERS, BACKLOG - 1_200);
    assertThat(cluster.locations(wiped)).hasSize(BACKLOG - 1_200);
    assertThat(cluster.localRows(wiped, RowKind.GAPS)).isEmpty();
    assertThat(cluster.localRows(wiped, RowKind.FILLING)).isEmpty();
  }

  private void gather() {
    gather(BACKLOG);
  }

  private void gather(int messages) {
    cluster.hosts = List.copyOf(cluster.nodes.ids());
    cluster.appendAll(ORDERS, 1, messages);
    cluster.nodes.ids().forEach(cluster::catchUp);
    leader = cluster.leader();
    wiped = cluster.nodes.followers(SimulatedStream.GROUP).getFirst();
    other = cluster.nodes.followers(SimulatedStream.GROUP).getLast();
  }

  /** It stores only a few bodies until {@link #fill}. */
  private void rebuild() {
    cluster.faults(wiped).backedUpAfterCopies = cluster.faults(wiped).copies + 200;
    wipe(wiped);
  }

  /** These nodes have no gate, which would pass the cluster's version on. */
  private void wipe(int node) {
    int version = cluster.nodes.storage(node).version().active();
    cluster.nodes.wipe(node);
    cluster.nodes.restart(node);
    cluster.nodes.storage(node).raiseVersion(version, () -> {});
  }

  private void rebuildUpToItsVote() {
    rebuild();
    cluster.simulation.runUntil(() -> hasVote(wiped));
  }

  private void acceptLossAmidTheFill() {
    gather();
    rebuildUpToItsVote();
    cluster.nodes.crash(other);
    wipe(leader);
    cluster.simulation.runFor(10_000);
    cluster.faults(wiped).backedUpAfterCopies = Long.MAX_VALUE;
    assertThat(cluster.on(wiped).replica().acceptLoss(Terms.FIRST_LOSS_IN_PLACE)).isTrue();
  }

  private void handLeadToTheFillingReplica() {
    cluster.simulation.runFor(2_000);
    cluster.on(leader).replica().transferLeadership(wiped);
    cluster.simulation.runUntil(() -> cluster.on(wiped).replica().isLeader());
  }

  /** One peer of the filling replica has nothing yet, and the other is too busy to answer it. */
  private void askInVainWhileRebuilding(int rebuilt, int busy) {
    cluster.nodes.heal();
    cluster.nodes.network().congest(busy, wiped);
    cluster.faults(rebuilt).backedUpAfterCopies = 0;
    wipe(rebuilt);
    cluster.faults(wiped).backedUpAfterCopies = Long.MAX_VALUE;
    cluster.simulation.runFor(40_000);
  }

  private void assertIsRebuiltWholeOrNotAtAll() {
    rebuild();
    cluster.simulation.runFor(30_000);
    assertThat(cluster.on(wiped).isFilling()).isFalse();
    assertThat(hasVote(wiped)).isFalse();
  }

  private void fill() {
    cluster.faults(wiped).backedUpAfterCopies = Long.MAX_VALUE;
    cluster.simulation.runFor(20_000);
    assertThat(cluster.on(wiped).isFilling()).isFalse();
    assertThat(health(wiped)).isEqualTo(BodyHealth.WHOLE);
  }

  private boolean hasVote(int node) {
    var status = cluster.on(node).replica().status();
    return !status.suspect() && status.appliedIndex() >= BACKLOG;
  }

  private BodyHealth health(int node) {
    return cluster.on(node).copies().health();
  }
}
