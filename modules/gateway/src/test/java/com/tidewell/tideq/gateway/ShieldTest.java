package com.tidewell.tideq.gateway;

import static com.tidewell.tideq.gateway.LoadModel.CAPACITY;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.data.Percentage.withPercentage;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.tidewell.tideq.gateway.LoadModel.Flow;
import com.tidewell.tideq.gateway.LoadModel.Kind;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Whom the gate slows for the sake of a quiet tenant, and whom not. All times are simulated. */
class ShieldTest {
  private final LoadModel model = new LoadModel();
  private final Flow quiet = model.flow(1, Kind.SEND, 200);

  @ParameterizedTest
  @EnumSource(names = {"SEND", "DELETE", "POLL"})
  void aQuietTenantIsHardlySlowedByAFlood(Kind kind) {
    model.measure(5);
    long aloneMillis = quiet.p99Millis();

    var flood = flood(2, kind);
    model.runFor(5_000);
    model.measure(20);

    assertThat(quiet.refused).isZero();
    assertThat(quiet.p99Millis()).isLessThanOrEqualTo(2 * aloneMillis);
    assertThat(flood.refused).isZero();
    assertThat(flood.done()).isCloseTo(20 * CAPACITY / 10, withPercentage(10));
  }

  @Test
  void aFloodOverTooFewConnectionsForALimitIsSlowedAllTheSame() {
    model.runFor(2_000);
    flood(2, Kind.SEND).connections = 200;
    model.runFor(4_000);

    model.measure(20);

    assertThat(quiet.p99Millis()).isLessThanOrEqualTo(2 * model.floorMillis);
  }

  @ParameterizedTest
  @ValueSource(ints = {25, 60, 400})
  void aNewTenantOnASlowDiskIsLetGoWhenSlowingItDoesNotHelp(int floorMillis) {
    model.floorMillis = floorMillis;
    var steady = model.flow(2, Kind.SEND, CAPACITY * 6 / 10);
    steady.connections = 4_000;
    model.measure(30);
    assertThat(steady.refused).isZero();

    model.measure(10);

    assertThat(steady.backlog()).isZero();
    assertThat(steady.p99Millis()).isLessThan(floorMillis + 500);
  }

  @Test
  void aFloodOverManyConnectionsGetsWhatKeepsItsCallsFromWaitingLong() {
    var flood = flood(2, Kind.SEND);
    model.runFor(5_000);
    flood.connections = 6_000;
    model.runFor(5_000);

    model.measure(10);

    assertThat(quiet.p99Millis()).isLessThanOrEqualTo(2 * model.floorMillis);
    assertThat(flood.refused).isZero();
    assertThat(flood.longestWaitMillis).isBetween(1_600L, 2_000L);
  }

  @Test
  void aQuotaOfConnectionsCountsWaitingCallsAndSoBringsAFloodOfEndlessOnesWithinReach() {
    var flood = model.flow(2, Kind.SEND, 10 * CAPACITY);
    model.limitConnections(2, 1_500);
    model.runFor(5_000);

    model.measure(5);

    assertThat(quiet.p99Millis()).isLessThanOrEqualTo(2 * model.floorMillis);
    assertThat(flood.done()).isCloseTo(5 * CAPACITY / 10, withPercentage(10));
  }

  @Test
  void nobodyIsSlowedWhileTheClusterRecoversFromALostNode() {
    var flood = flood(2, Kind.SEND);
    model.runFor(10_000);
    model.activity.recovering = true;
    model.runFor(6_000);
    model.measure(5);
    assertThat(flood.done()).isGreaterThan(5 * CAPACITY * 9 / 10);

    model.activity.recovering = false;
    model.runFor(5_000);
    model.measure(5);

    assertThat(quiet.p99Millis()).isLessThanOrEqualTo(2 * model.floorMillis);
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
  void aFloodIsSlowedForTenantsWhoCallOtherNodes() {
    quiet.perSecond = 0;
    model.activity.othersElsewhere = true;
    var flood = flood(2, Kind.SEND);
    model.runFor(5_000);

    model.measure(5);

    assertThat(flood.done()).isCloseTo(5 * CAPACITY / 10, withPercentage(10));
  }

  @Test
  void aBacklogThatOutgrowsThePaceIsWorkedOffAfterFiveMinutesAndALaterFloodIsSlowedAgain() {
    var tenant = flood(2, Kind.SEND);
    model.runFor(2_000);
    tenant.perSecond = CAPACITY / 2;
    model.measure(290);
    assertThat(tenant.backlog()).isGreaterThan(60 * CAPACITY);

    model.runFor(330_000);
    assertThat(tenant.backlog()).isZero();
    assertThat(tenant.refused).isZero();

    tenant.perSecond = 0;
    model.runFor(60_000);
    tenant.perSecond = 10 * CAPACITY;
    model.runFor(5_000);
    model.measure(5);
    assertThat(quiet.p99Millis()).isLessThanOrEqualTo(2 * model.floorMillis);
  }

  @Test
  void aTenantsRateOfAMinuteAgoDoesNotExcuseItsFlood() {
    var tenant = model.flow(2, Kind.SEND, CAPACITY * 9 / 10);
    tenant.connections = 2_000;
    model.runFor(30_000);
    model.stalled = true;
    model.runFor(5);
    tenant.perSecond = 0;
    model.runFor(1_000);
    model.stalled = false;
    model.runFor(60_000);

    tenant.perSecond = 10 * CAPACITY;
    model.runFor(5_000);
    model.measure(5);

    assertThat(tenant.done()).isLessThanOrEqualTo(5 * CAPACITY / 8);
  }

  @Test
  void aFloodThatTakesFiveSecondsToStartDoesNotPassForUsual() {
    var tenant = flood(2, Kind.SEND);
    tenant.perSecond = CAPACITY / 2;
    model.runFor(5_000);
    tenant.perSecond = 10 * CAPACITY;
    model.runFor(5_000);

    model.measure(5);

    assertThat(quiet.p99Millis()).isLessThanOrEqualTo(2 * model.floorMillis);
  }

  @Test
  void aFlooderThatCutsItsConnectionsIsLetGo() {
    var flood = flood(2, Kind.SEND);
    model.runFor(5_000);
    model.measure(1);
    assertThat(flood.done()).isLessThan(CAPACITY / 4);

    flood.connections = 30;
    model.runFor(4_000);
    model.measure(1);

    assertThat(flood.done()).isGreaterThan(CAPACITY * 9 / 10);
  }

  @Test
  void aSecondFlooderGetsNoMoreThanTheOneThatWasSlowedFirst() {
    var first = flood(2, Kind.SEND);
    model.runFor(10_000);
    var second = flood(3, Kind.SEND);
    model.runFor(10_000);

    model.measure(5);

    assertThat(first.done()).isCloseTo(5 * CAPACITY / 2, withPercentage(10));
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
  }

  /** The surviving nodes get half as many calls again, so the rate rises during the stall. */
  @ParameterizedTest
  @CsvSource({
    "2000, 1500, 2000",
    "2000, 9000, 500",
    "2000, 9000, 2000",
    "1500, 20000, 1000",
    "5000, 1500, 100000",
    "5000, 9000, 2000"
  })
  void aSteadyTenantIsRefusedNothingAfterAFailoverAndCatchesUp(
      int perSecond, int stallMillis, int connections) {
    var steady = sendThroughAStall(perSecond, connections, 10_000, stallMillis);

    model.measure(90);

    assertThat(steady.refused).isZero();
    assertThat(steady.backlog()).isZero();
    model.measure(5);
    assertThat(steady.longestWaitMillis).isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {3_000, 5_000, 8_000})
  void aNewTenantThatIsTakenForAFloodIsRefusedNothingAndLetGo(int perSecond) {
    model.runFor(2_000);
    var steady = model.flow(2, Kind.SEND, CAPACITY * 11 / 10);
    model.runFor(2_000);
    steady.perSecond = perSecond;

    model.measure(310);

    assertThat(steady.longestWaitMillis).as("held by the shield").isGreaterThan(500);
    assertThat(steady.refused).isZero();
    model.measure(5);
    assertThat(steady.longestWaitMillis).isZero();
  }

  /** It has no usual rate yet, so its backlog is slowed like a flood. */
  @ParameterizedTest
  @CsvSource({"2000, 9000, 500", "2000, 9000, 2000", "1500, 20000, 1000", "5000, 9000, 2000"})
  void aTenantOfFourSecondsIsRefusedNothingAfterAStallAndSparedAfterFiveMinutes(
      int perSecond, int stallMillis, int connections) {
    var young = sendThroughAStall(perSecond, connections, 4_000, stallMillis);

    model.measure(305);
    assertThat(young.refused).isZero();

    model.measure(5);
    assertThat(young.done()).isGreaterThan(5 * CAPACITY * 9 / 10);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 4})
  void aFloodThatMetColdNodesIsRefusedNothingAndSparedAfterFiveMinutes(int coldPerMillis) {
    model.runFor(2_000);
    model.servedPerMillis = coldPerMillis;
    var flood = flood(2, Kind.SEND);
    flood.connections = 1_000;
    model.runFor(10_000);
    model.servedPerMillis = CAPACITY / 1000;

    model.measure(300);
    assertThat(flood.refused).isZero();
    assertThat(flood.done()).isGreaterThan(300 * CAPACITY / 20);

    model.measure(5);
    assertThat(flood.done()).isGreaterThan(5 * CAPACITY * 9 / 10);
  }

  @CanIgnoreReturnValue
  private Flow flood(int account, Kind kind) {
    var flow = model.flow(account, kind, 10 * CAPACITY);
    flow.connections = 1_500;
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
