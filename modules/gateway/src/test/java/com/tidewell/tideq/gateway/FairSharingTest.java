package com.tidewell.tideq.gateway;

import static com.tidewell.tideq.gateway.LoadModel.CAPACITY;
import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.gateway.LoadModel.Kind;
import java.util.stream.IntStream;
import org.assertj.core.data.Percentage;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** All times here are simulated. */
class FairSharingTest {
  /** What the calls that a limit keeps queued cost everyone. A flooder's own wait 2,000 ms. */
  private static final long SHARED_QUEUE_MILLIS = 25;

  private final LoadModel model = new LoadModel();

  @Test
  void belowSaturationNothingWaits() {
    var busy = model.flow(1, Kind.SEND, CAPACITY * 99 / 100);
    model.flow(2, Kind.PARKED, 2_000);
    model.measure(30);

    assertThat(busy.longestWaitMillis).isZero();
    assertThat(busy.refused).isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {30, 80, 400})
  void aDiskThatTurnsSlowGetsNothingRefused(int floorMillis) {
    var busy = model.flow(1, Kind.SEND, CAPACITY / 5);
    model.runFor(2_000);
    model.floorMillis = floorMillis;
    model.measure(60);
    assertThat(busy.refused).isZero();

    model.measure(5);
    assertThat(busy.longestWaitMillis).isZero();
  }

  @ParameterizedTest
  @CsvSource({"300, 33", "300, 50", "600, 55", "600, 67", "600, 100", "1200, 100", "1800, 80"})
  void linksThatTurnSlowUnderHeavyLoadGetNothingRefused(int lateMillis, int latePercent) {
    var busy = model.flow(1, Kind.SEND, CAPACITY / 2);
    model.runFor(2_000);
    model.lateMillis = lateMillis;
    model.latePercent = latePercent;
    model.measure(30);

    assertThat(busy.refused).isZero();
    assertThat(busy.done()).isGreaterThan(27 * CAPACITY / 2);
  }

  @ParameterizedTest
  @CsvSource({"300, 33", "300, 50", "600, 55", "600, 100", "1200, 100"})
  void linksThatTurnSlowDoNotGetALargeTenantRefusedAsAFlood(int lateMillis, int latePercent) {
    model.flow(1, Kind.SEND, 200);
    var large = model.flow(2, Kind.SEND, CAPACITY / 2);
    model.runFor(30_000);
    model.lateMillis = lateMillis;
    model.latePercent = latePercent;

    model.measure(30);

    assertThat(large.refused).isZero();
  }

  @Test
  void aFailoverGetsNothingRefused() {
    var busy = model.flow(1, Kind.SEND, CAPACITY / 2);
    model.runFor(2_000);
    model.stalled = true;
    model.runFor(1_500);
    model.stalled = false;
    model.runFor(10_000);

    assertThat(busy.refused).isZero();
    assertThat(busy.done()).isCloseTo(busy.admitted, Percentage.withPercentage(1));
  }

  @Test
  void aQuietTenantDoesNotWaitInTheLineOfAFloodWithEndlessConnections() {
    var quiet = model.flow(1, Kind.SEND, 200);
    model.measure(5);

    var flood = model.flow(2, Kind.SEND, 10 * CAPACITY);
    model.runFor(10_000);
    model.measure(20);

    assertThat(quiet.refused).isZero();
    assertThat(quiet.p99Millis()).isLessThanOrEqualTo(SHARED_QUEUE_MILLIS);
    assertThat(flood.done()).isGreaterThan(20 * CAPACITY * 9 / 10);
  }

  @Test
  void aLargeTenantIsNotLimitedForGoodWhenTheDiskTurnsALittleSlow() {
    model.flow(1, Kind.SEND, 200);
    var large = model.flow(2, Kind.SEND, CAPACITY / 2);
    model.runFor(30_000);
    model.floorMillis = 20;
    model.measure(10);
    assertThat(large.refused).isZero();

    large.perSecond = CAPACITY * 9 / 10;
    model.measure(20);

    assertThat(large.longestWaitMillis).isZero();
  }

  @Test
  void aLargeTenantBelowCapacityNeverWaits() {
    model.flow(1, Kind.SEND, 200);
    model.runFor(2_000);
    var large = model.flow(2, Kind.SEND, CAPACITY * 95 / 100);

    model.measure(20);

    assertThat(large.longestWaitMillis).isZero();
  }

  /** At 12,000 connections the shield stays down, so the limit alone must count the polls. */
  @ParameterizedTest
  @ValueSource(ints = {5_000, 12_000})
  void aFloodOfLongPollsIsHeldLikeAnyOther(int connections) {
    var quiet = model.flow(1, Kind.SEND, 200);
    model.runFor(2_000);
    model.flow(2, Kind.POLL, 10 * CAPACITY).connections = connections;
    model.runFor(10_000);

    model.measure(5);

    assertThat(quiet.p99Millis()).isLessThanOrEqualTo(SHARED_QUEUE_MILLIS);
  }

  @Test
  void aLargeTenantCatchesUpAfterABurstThatLooksLikeAFlood() {
    model.flow(1, Kind.SEND, 200);
    var large = model.flow(2, Kind.SEND, CAPACITY / 2);
    model.runFor(30_000);
    large.perSecond = 3 * CAPACITY;
    model.runFor(5_000);
    large.perSecond = CAPACITY / 2;
    model.runFor(15_000);

    model.measure(5);

    assertThat(large.refused).isZero();
    assertThat(large.longestWaitMillis).isZero();
  }

  @Test
  void aSecondFlooderGetsNoMoreThanTheOneThatWasHeldFirst() {
    model.flow(1, Kind.SEND, 200);
    var first = model.flow(2, Kind.SEND, 3 * CAPACITY);
    model.runFor(10_000);
    var second = model.flow(3, Kind.SEND, 3 * CAPACITY);
    model.runFor(10_000);

    model.measure(5);

    assertThat(first.done()).isCloseTo(second.done(), Percentage.withPercentage(10));
  }

  @Test
  void aFloodThatAHiccupLetsThroughIsCaughtAgain() {
    var quiet = model.flow(1, Kind.SEND, 200);
    model.runFor(2_000);
    model.flow(2, Kind.SEND, 10 * CAPACITY).connections = 1_000;
    model.runFor(3_000);
    model.floorMillis = 60;
    model.runFor(1_500);
    model.floorMillis = 3;
    model.runFor(10_000);
    model.measure(5);

    assertThat(quiet.p99Millis()).isLessThanOrEqualTo(2 * model.floorMillis);
  }

  @Test
  void heavyTenantsShareWhatTheLightOnesLeave() {
    var light =
        IntStream.range(10, 110).mapToObj(account -> model.flow(account, Kind.SEND, 20)).toList();
    var heavy = model.flow(1, Kind.SEND, CAPACITY);
    var heavier = model.flow(2, Kind.SEND, 2 * CAPACITY);
    model.runFor(5_000);
    model.measure(10);

    assertThat(light).allMatch(flow -> flow.refused == 0);
    assertThat(heavy.done()).isCloseTo(10 * CAPACITY * 4 / 10, Percentage.withPercentage(10));
    assertThat(heavier.done()).isCloseTo(heavy.done(), Percentage.withPercentage(10));
  }

  @Test
  void largeBodiesTakeMoreOfATenantsTurns() {
    var small = model.flow(1, Kind.SEND, 2 * CAPACITY);
    var large = model.flow(2, Kind.SEND, 2 * CAPACITY);
    large.bodyBytes = 48 << 10;
    model.runFor(5_000);
    model.measure(5);

    assertThat(large.done()).isBetween(small.done() / 6, small.done() / 3);
  }

  @Test
  void sendsAreRefusedBeforeDeletesButNeverShutOut() {
    var sends = model.flow(1, Kind.SEND, 3 * CAPACITY);
    var deletes = model.flow(1, Kind.DELETE, CAPACITY / 2);
    model.runFor(5_000);
    model.measure(5);
    assertThat(deletes.refused).isZero();
    assertThat(sends.refused).isPositive();

    deletes.perSecond = 3 * CAPACITY;
    model.runFor(5_000);
    model.measure(5);
    assertThat(sends.done()).isGreaterThan(5 * CAPACITY / 20);
  }

  @Test
  void callsHeldForADeadShardLeaveTheOtherShardsTheirCapacity() {
    var flood = model.flow(1, Kind.SEND, 3 * CAPACITY);
    model.runFor(5_000);
    model.flow(2, Kind.STUCK, 1_000);
    model.runFor(3_000);
    model.measure(5);

    assertThat(flood.done()).isGreaterThan(5 * CAPACITY * 8 / 10);
  }

  @Test
  void whenTheFloodEndsSoDoesTheLimit() {
    var flow = model.flow(1, Kind.SEND, 3 * CAPACITY);
    model.runFor(5_000);
    flow.perSecond = CAPACITY * 9 / 10;
    model.runFor(25_000);
    model.measure(5);

    assertThat(flow.longestWaitMillis).isZero();
  }
}
