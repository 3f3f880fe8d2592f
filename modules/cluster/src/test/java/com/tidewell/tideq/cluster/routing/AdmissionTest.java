package com.tidewell.tideq.cluster.routing;

import static com.tidewell.tideq.cluster.routing.LoadModel.CAPACITY;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.data.Percentage.withPercentage;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.tidewell.tideq.api.Call;
import com.tidewell.tideq.api.Receipt;
import com.tidewell.tideq.api.Refusal;
import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.cluster.routing.FlowControl.Stats;
import com.tidewell.tideq.cluster.routing.LoadModel.Flow;
import com.tidewell.tideq.cluster.routing.LoadModel.Kind;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** How tenants share a node that one of them saturates. All times are simulated. */
class AdmissionTest {
  private final LoadModel model = new LoadModel();
  private final Flow quiet = model.flow(1, Kind.SEND, 200);

  @ParameterizedTest
  @EnumSource(names = {"SEND", "DELETE", "POLL"})
  void aQuietTenantIsHardlySlowedByAFlood(Kind kind) {
    model.measure(5);
    long aloneMillis = quiet.p99Millis();

    var flood = flood(2, kind);
    model.runFor(5_000);
    model.measure(10);

    assertThat(quiet.refused).isZero();
    assertThat(quiet.p99Millis()).isLessThanOrEqualTo(2 * aloneMillis);
    assertThat(flood.refused).isZero();
    assertThat(flood.done()).isGreaterThan(10 * CAPACITY * 95 / 100);
  }

  /** The other tests have turns of 1 ms, which would cost real nodes too much. */
  @Test
  void withTheTurnsOfRealNodesAFloodCostsAQuietCallAboutThreeOfThem() {
    long turnMillis = 6;
    for (int id = 1; id <= LoadModel.LEADER; id++)
      model.host(id).process().setFullTurn(1_000 * turnMillis);
    var flood = flood(2, Kind.SEND);
    model.runFor(5_000);
    model.measure(5);

    assertThat(quiet.refused).isZero();
    assertThat(quiet.p99Millis()).isLessThanOrEqualTo(model.floorMillis + 3 * turnMillis);
    assertThat(flood.done()).isGreaterThan(5 * CAPACITY * 95 / 100);
  }

  /** As when a virtual machine's host has other work for its cores. */
  @Test
  void aThreadThatRunsInFitsAndHasTimeToSpareHardlyKeepsCallsWaiting() {
    var leader = model.host(LoadModel.LEADER);
    for (int id = 1; id <= LoadModel.LEADER; id++) model.host(id).process().setFullTurn(6_000);
    model.servedPerMillis = 100;
    model.floorMillis = 15;
    var large = model.flow(2, Kind.DELETE, 40_000);
    model.runFor(2_000);

    for (int fit = 0; fit < 100; fit++) {
      leader.loop().execute(() -> leader.process().spend(30_000));
      model.runFor(90);
    }

    assertThat(model.millisInLine()).isLessThan(2L * large.done());
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 8})
  void severalFloodersThroughSeveralNodesAreSlowedAlike(int count) {
    var floods = IntStream.range(0, count).mapToObj(i -> flood(2 + i, Kind.SEND)).toList();
    for (int i = 0; i < count; i++) {
      floods.get(i).via = 1 + i % 2;
      floods.get(i).connections = 400 + 100 * (i / 2);
    }

    assertQuietIsShieldedAfter(5_000);

    // The routers begin at different moments, and so with different paces.
    model.runFor(30_000);
    assertQuietIsShieldedAfter(0);
    int mean = floods.stream().mapToInt(Flow::done).sum() / count;
    assertThat(floods)
        .allSatisfy(flood -> assertThat(flood.done()).isCloseTo(mean, withPercentage(10)))
        .allMatch(flood -> flood.refused == 0);
  }

  @Test
  void aLoopHasNoTimeToSpareForHandshakesWhileItsCallsWait() {
    var flood = flood(2, Kind.SEND);
    var leader = model.host(LoadModel.LEADER).process();
    model.runFor(5_000);
    assertThat(leader.keepsCallsWaiting()).isTrue();

    flood.perSecond = 0;
    flood.dropBacklog();
    model.runFor(5_000);

    assertThat(leader.keepsCallsWaiting()).isFalse();
  }

  @Test
  void theTimeThatABurstWaitsForItsTurnsIsCounted() {
    var burst = model.flow(2, Kind.SEND, 0);
    model.runFor(1_000);
    burst.perSecond = 1_000 * 1_000;
    model.runFor(1);
    burst.perSecond = 0;
    model.runFor(1_000);

    var line = model.host(1).flow().stats().line(LineName.TURN);
    assertThat(line.waited()).isPositive();
    assertThat(line.waitedMillis()).isBetween(line.waited(), 100 * line.waited());
  }

  @Test
  void aFloodThatFollowsAnOutageIsSlowed() {
    model.runFor(2_000);
    model.host(LoadModel.LEADER).process().pause();
    model.runFor(2_000);
    model.host(LoadModel.LEADER).process().resume();
    flood(2, Kind.SEND);

    assertQuietIsShieldedAfter(5_000);
  }

  @Test
  void theBacklogOfManyLightTenantsAfterAnOutageDoesNotExcuseAFlood() {
    for (int account = 10; account < 20; account++) model.flow(account, Kind.SEND, 100);
    model.runFor(2_000);
    model.stalled = true;
    flood(2, Kind.SEND);
    model.runFor(3_000);
    model.stalled = false;

    assertQuietIsShieldedAfter(10_000);
  }

  @Test
  void aFloodThroughANodeThatHasJustStartedIsSlowed() {
    flood(2, Kind.SEND).via = 2;
    model.runFor(5_000);
    model.restart(2);

    assertQuietIsShieldedAfter(5_000);
  }

  @ParameterizedTest
  @ValueSource(ints = {200, 6_000})
  void aFloodOverFewOrManyConnectionsIsSlowedAllTheSame(int connections) {
    var flood = flood(2, Kind.SEND);
    flood.connections = connections;

    assertQuietIsShieldedAfter(5_000);

    assertThat(flood.refused).isZero();
    assertThat(flood.p99Millis()).isLessThan(Overdue.MAX_QUEUED_MILLIS);
  }

  @Test
  void aTenantWhoseSendsAreBeingRefusedIsKnownAtTheDoor() {
    var router = model.host(LoadModel.LEADER).router();
    var flood = model.flow(2, Kind.SEND, 2 * CAPACITY);
    flood.via = LoadModel.LEADER;
    quiet.via = LoadModel.LEADER;
    for (int tick = 0; tick < 200 && flood.refused == 0; tick++) {
      assertThat(router.hasTooManySends(2)).isFalse();
      model.runFor(50);
    }
    model.runFor(1_000);

    assertThat(router.hasTooManySends(2)).isTrue();
    assertThat(router.hasTooManySends(1)).isFalse();

    flood.perSecond = 0;
    model.runFor(2_000);
    assertThat(router.hasTooManySends(2)).isFalse();
  }

  @Test
  void aFloodIsSlowedForTenantsWhoCallOtherNodes() {
    flood(2, Kind.SEND).via = 2;

    assertQuietIsShieldedAfter(5_000);
  }

  @Test
  void aFloodThatAHiccupLetsThroughIsCaughtAgain() {
    flood(2, Kind.SEND);
    model.runFor(3_000);
    model.stalled = true;
    model.runFor(1_500);
    model.stalled = false;

    assertQuietIsShieldedAfter(5_000);
  }

  @Test
  void aFloodThatTakesFiveSecondsToStartSparesTheQuiet() {
    var tenant = flood(2, Kind.SEND);
    tenant.perSecond = CAPACITY / 2;
    model.runFor(5_000);
    tenant.perSecond = 10 * CAPACITY;

    assertQuietIsShieldedAfter(5_000);
  }

  @Test
  void aTenantsRateOfAMinuteAgoDoesNotExcuseItsFlood() {
    var tenant = flood(2, Kind.SEND);
    tenant.perSecond = CAPACITY * 8 / 10;
    model.runFor(12_000);
    tenant.perSecond = 0;
    model.runFor(60_000);
    tenant.perSecond = 10 * CAPACITY;

    assertQuietIsShieldedAfter(5_000);
  }

  @Test
  void aFloodThatKeepsOpeningConnectionsSlowlySparesTheQuiet() {
    var flood = flood(2, Kind.SEND);
    for (int round = 0; round < 4; round++) {
      if (round == 0) model.runFor(5_000);
      else assertQuietIsShieldedAfter(round == 1 ? 10_000 : 0);
      for (int step = 0; step < 20; step++) {
        flood.connections += 40;
        model.runFor(20);
      }
    }

    assertQuietIsShieldedAfter(0);
  }

  @Test
  void aFloodHasTheWholeClusterOnceItsNeighbourHasGone() {
    var flood = flood(2, Kind.SEND);
    model.runFor(10_000);
    quiet.perSecond = 0;
    model.runFor(6_000);

    model.measure(5);

    assertThat(flood.done()).isGreaterThan(5 * CAPACITY * 95 / 100);
  }

  @Test
  void idleWorkersAndOtherFloodersAreNoReasonToSlowAFlood() {
    quiet.perSecond = 0;
    model.flow(9, Kind.PARKED, 100);
    var first = flood(2, Kind.SEND);
    var second = flood(3, Kind.SEND);
    second.via = 2;
    model.runFor(8_000);

    model.measure(5);

    assertThat(first.done() + second.done()).isGreaterThan(5 * CAPACITY * 95 / 100);
  }

  @Test
  void aSecondFlooderGetsNoMoreThanTheOneThatWasSlowedFirst() {
    var first = flood(2, Kind.SEND);
    model.runFor(5_000);
    var second = flood(3, Kind.SEND);

    assertQuietIsShieldedAfter(3_000);

    assertThat(second.done()).isCloseTo(first.done(), withPercentage(10));
  }

  @Test
  void theLargestOfManyTenantsThatTogetherSaturateKeepsItsTurns() {
    var others =
        IntStream.range(10, 90).mapToObj(account -> model.flow(account, Kind.SEND, 100)).toList();
    var largest = flood(2, Kind.SEND);
    model.runFor(5_000);

    model.measure(5);

    int done = largest.done() + quiet.done() + others.stream().mapToInt(Flow::done).sum();
    assertThat(done).isGreaterThan(5 * CAPACITY * 95 / 100);
    assertThat(others).allMatch(flow -> flow.refused == 0);
  }

  @Test
  void aFloodIsSlowedBesideTheUsualTrafficOfManyTenants() {
    for (int account = 10; account < 35; account++) model.flow(account, Kind.SEND, 100);
    flood(2, Kind.SEND);

    assertQuietIsShieldedAfter(5_000);
  }

  /** All of them are heavy, or the last three are light. Each waits when the others do. */
  @ParameterizedTest
  @ValueSource(ints = {3, 6})
  void oneProgramThatSaturatesForSeveralTenantsKeepsItsRate(int tenants) {
    quiet.perSecond = 0;
    var members = model.closedLoop(512, Arrays.copyOf(new int[] {10, 4, 3, 1, 1, 1}, tenants));
    model.runFor(10_000);

    model.measure(20);

    assertThat(members.stream().mapToInt(Flow::done).sum()).isGreaterThan(20 * CAPACITY * 95 / 100);
  }

  @ParameterizedTest
  @CsvSource({"25, 0, 0", "60, 0, 0", "400, 0, 0", "3, 300, 33", "3, 600, 55", "3, 1200, 100"})
  void aSlowDiskOrLinkDoesNotGetALargeTenantSlowed(
      int floorMillis, int lateMillis, int latePercent) {
    var large = model.flow(2, Kind.SEND, CAPACITY * 3 / 10);
    model.runFor(1_000);
    model.floorMillis = floorMillis;
    model.lateMillis = lateMillis;
    model.latePercent = latePercent;

    model.measure(10);

    assertThat(large.refused).isZero();
    assertThat(model.millisInLine()).isZero();
  }

  /** The surviving nodes get half as many calls again, so the rate rises during the stall. */
  @ParameterizedTest
  @CsvSource({
    "2000, 1500, 2000",
    "2000, 9000, 500",
    "2000, 9000, 2000",
    "5000, 1500, 100000",
    "5000, 9000, 2000"
  })
  void aSteadyTenantIsRefusedNothingAfterAFailoverAndCatchesUp(
      int perSecond, int stallMillis, int connections) {
    var steady = sendThroughAStall(perSecond, connections, 10_000, stallMillis);

    model.runFor(35_000);

    assertThat(steady.refused).isZero();
    assertThat(steady.backlog()).isZero();
    assertNothingWaits();
  }

  @Test
  void aLargeTenantCatchesUpAfterABurstThatLooksLikeAFlood() {
    var large = model.flow(2, Kind.SEND, CAPACITY / 2);
    large.connections = 10_000;
    model.runFor(10_000);
    large.perSecond = 3 * CAPACITY;
    model.runFor(3_000);
    large.perSecond = CAPACITY / 2;
    model.runFor(15_000);

    assertThat(large.refused).isZero();
    assertNothingWaits();
  }

  @Test
  void aNewTenantIsRefusedNothingAfterAStallAndCatchesUp() {
    var young = sendThroughAStall(2_000, 2_000, 4_000, 9_000);

    model.runFor(40_000);

    assertThat(young.refused).isZero();
    assertThat(young.backlog()).isZero();
    assertNothingWaits();
  }

  @Test
  void aFloodThatMetColdNodesGetsMoreOnceTheyAreWarm() {
    model.servedPerMillis = 2;
    var flood = flood(2, Kind.SEND);
    flood.connections = 1_000;
    model.runFor(10_000);
    model.servedPerMillis = CAPACITY / 1000;
    model.runFor(5_000);
    assertThat(flood.refused).isZero();

    model.measure(5);

    assertThat(flood.done()).isGreaterThan(5 * CAPACITY * 95 / 100);
  }

  @Test
  void aFlooderThatLetsUpWaitsNoMore() {
    var flood = flood(2, Kind.SEND);
    model.runFor(5_000);
    flood.dropBacklog();
    flood.perSecond = CAPACITY / 5;
    model.runFor(4_000);

    flood.perSecond = CAPACITY * 8 / 10;

    assertNothingWaits();
  }

  @ParameterizedTest
  @ValueSource(ints = {3_000, 5_000, 8_000})
  void aNewTenantsBurstIsRefusedNothing(int perSecond) {
    model.runFor(2_000);
    var steady = model.flow(2, Kind.SEND, CAPACITY * 11 / 10);
    model.runFor(2_000);
    steady.perSecond = perSecond;

    model.measure(10);

    assertThat(steady.refused).isZero();
    assertNothingWaits();
  }

  @ParameterizedTest
  @CsvSource({"5000, 8192", "6500, 8192", "8000, 8192", "9000, 8192", "8000, 100000"})
  void aNewTenantThatTheNodeCanCarryCatchesUpWithinSecondsOfABurst(int perSecond, int connections) {
    var busy = sendAfterABurst(perSecond, connections);
    model.runFor(15_000);

    model.measure(30);

    assertThat(busy.backlog()).isZero();
    assertThat(busy.p99Millis()).isLessThanOrEqualTo(2 * model.floorMillis);
    assertThat(quiet.p99Millis()).isLessThanOrEqualTo(2 * model.floorMillis);
  }

  @Test
  void aNewTenantWithFewConnectionsWorksOffABurst() {
    var busy = sendAfterABurst(8_000, 500);

    model.runFor(45_000);

    assertThat(busy.backlog()).isZero();
  }

  @ParameterizedTest
  @CsvSource({"2000, 9000, 500", "5000, 9000, 2000"})
  void aTenantOfFourSecondsIsRefusedNothingAfterAStall(
      int perSecond, int stallMillis, int connections) {
    var young = sendThroughAStall(perSecond, connections, 4_000, stallMillis);

    model.runFor(30_000);

    assertThat(young.refused).isZero();
  }

  @Test
  void aLargeTenantBelowCapacityNeverWaits() {
    model.runFor(2_000);
    model.flow(2, Kind.SEND, CAPACITY * 95 / 100);

    model.measure(20);

    assertThat(model.waited()).isZero();
  }

  @ParameterizedTest
  @CsvSource({"0, 80", "50, 95"})
  void aLargeTenantBelowCapacityIsNotSlowed(int usualPercent, int percent) {
    var large = model.flow(2, Kind.SEND, CAPACITY * usualPercent / 100);
    model.runFor(10_000);
    large.perSecond = CAPACITY * percent / 100;

    model.measure(20);

    assertThat(large.p99Millis()).isLessThanOrEqualTo(2 * model.floorMillis);
    assertThat(large.done()).isCloseTo(20 * large.perSecond, withPercentage(1));
  }

  @ParameterizedTest
  @ValueSource(ints = {5_000, 12_000})
  void aFloodOfLongPollsIsHeldLikeAnyOther(int connections) {
    model.runFor(2_000);
    flood(2, Kind.POLL).connections = connections;
    model.runFor(10_000);

    model.measure(5);

    assertThat(quiet.p99Millis()).isLessThanOrEqualTo(25);
  }

  /** A shard hands back a change whose ID is not its router's newest, as it may be a copy. */
  @Test
  void aQueuedVisibilityChangeThatAnotherHasPassedIsSentOnce() {
    flood(2, Kind.SEND);
    model.runFor(5_000);
    var answered = new ArrayList<Long>();

    model
        .host(1)
        .loop()
        .execute(() -> {
          changeVisibility(2, answered);
          changeVisibility(1, answered);
        });
    model.runFor(100);

    assertThat(answered).containsExactly(1L, 2L);
    assertThat(model.total(Stats::resent)).isZero();
  }

  private void changeVisibility(long account, List<Long> answered) {
    var host = model.host(1);
    long nowMillis = host.loop().clusterClock().nowMillis();
    var context =
        new TenantCall(account, nowMillis, 0) {
          @Override
          public void replied(Decoder reply) {
            answered.add(account);
          }

          @Override
          public void refused(Refusal refusal, boolean inDoubt) {}
        };
    var change = new Call.ChangeVisibility(List.of(new Call.Change(new Receipt(1, 1), 30)));
    var _ = host.router().call(0, 1, 1, change, context);
  }

  private void assertQuietIsShieldedAfter(long millis) {
    model.runFor(millis);
    model.measure(5);
    assertThat(quiet.refused).isZero();
    assertThat(quiet.p99Millis()).isLessThanOrEqualTo(2 * model.floorMillis);
  }

  private void assertNothingWaits() {
    long waited = model.waited();
    model.measure(3);
    assertThat(model.waited()).isEqualTo(waited);
  }

  @CanIgnoreReturnValue
  private Flow flood(int account, Kind kind) {
    var flow = model.flow(account, kind, 10 * CAPACITY);
    flow.connections = 1_500;
    return flow;
  }

  private Flow sendAfterABurst(int perSecond, int connections) {
    model.runFor(2_000);
    var flow = model.flow(2, Kind.SEND, CAPACITY * 11 / 10);
    flow.connections = connections;
    model.runFor(3_000);
    flow.perSecond = perSecond;
    return flow;
  }

  /** The tenant sends half as much again from the start of the stall. */
  private Flow sendThroughAStall(int perSecond, int connections, int calmMillis, int stallMillis) {
    var flow = model.flow(2, Kind.SEND, perSecond);
    flow.connections = connections;
    model.runFor(calmMillis);
    model.stalled = true;
    flow.perSecond = perSecond * 3 / 2;
    model.runFor(stallMillis);
    model.stalled = false;
    return flow;
  }
}
