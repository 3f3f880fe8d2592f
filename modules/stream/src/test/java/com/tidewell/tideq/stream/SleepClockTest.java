package com.tidewell.tideq.stream;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import com.tidewell.tideq.storage.Pages;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SleepClockTest {
  private final SleepClock clock =
      new SleepClock(Reflection.newProxy(Pages.class, (_, _, _) -> null));

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aSurvivorsMeasurementCountsAfterThatOfARestartedReplicaWithAnOlderMark(boolean merges) {
    clock.apply(new Command.KeepTime(9_000, 4_000, merges), 10_100);
    clock.apply(new Command.KeepTime(10_000, 40_000, merges), 10_200);

    assertThat(clock.at(10_200) - clock.at(1_000)).isEqualTo(49_000);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anOutageBetweenTwoEntriesOfTheSameLogTimeCountsOnce(boolean merges) {
    // The new leader had not applied the old one's last entry, and goes on from its time.
    clock.apply(new Command.KeepTime(9_500, 2_500, merges), 10_000);
    // The old leader had.
    clock.apply(new Command.KeepTime(10_000, 2_100, merges), 10_100);

    assertThat(clock.at(10_100) - clock.at(9_000)).isEqualTo(3_100);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 7, Integer.MAX_VALUE})
  void itNeverRunsFurtherThanRealTimeWhenEntriesShareTheirLogTimes(int mergesEvery) {
    var random = new Random(1);
    var logMillis = new long[20_000];
    var realMillis = new long[logMillis.length];
    for (int entry = 1; entry < logMillis.length; entry++) {
      int stepMillis = random.nextInt(3);
      logMillis[entry] = logMillis[entry - 1] + stepMillis;
      realMillis[entry] = realMillis[entry - 1] + stepMillis + (random.nextBoolean() ? 2_000 : 0);
      int since = Math.max(1, entry - random.nextInt(1, 4));
      clock.apply(
          new Command.KeepTime(
              logMillis[since], realMillis[entry] - realMillis[since], entry % mergesEvery == 0),
          logMillis[entry]);

      for (int back = 1; back <= entry; back += 1 + back / 4) {
        assertThat(clock.at(logMillis[entry]) - clock.at(logMillis[entry - back]))
            .isLessThanOrEqualTo(realMillis[entry] - realMillis[entry - back]);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 7, Integer.MAX_VALUE})
  void itNeverRunsFurtherThanRealTime(int mergesEvery) {
    var random = new Random(1);
    var realMillis = new long[20_000];
    for (int second = 1; second < realMillis.length; second++) {
      int outageMillis = random.nextInt(4) == 0 ? random.nextInt(5_000) : 0;
      realMillis[second] = realMillis[second - 1] + 1_000 + outageMillis;
      int since = Math.max(1, second - random.nextInt(1, 4));
      long measuredMillis = random.nextLong(1 + realMillis[second] - realMillis[since]);
      clock.apply(
          new Command.KeepTime(since * 1000L, measuredMillis, second % mergesEvery == 0),
          second * 1000L);

      for (int back = 1; back <= second; back += 1 + back / 4) {
        assertThat(clock.at(second * 1000L) - clock.at((second - back) * 1000L))
            .isBetween(back * 1000L, realMillis[second] - realMillis[second - back]);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aMessageThatWasSentWhileAFollowerWasAwayGainsAllOfALaterOutage(boolean followerIsFirst) {
    var survivor = new Command.KeepTime(10_000, 20_100, /* merges= */ false);
    var follower = new Command.KeepTime(2_000, 28_400, /* merges= */ false);

    clock.apply(followerIsFirst ? follower : survivor, 10_100);
    long sentMillis = clock.at(5_000);
    clock.apply(followerIsFirst ? survivor : follower, 10_100);

    assertThat(clock.at(10_100) - clock.at(5_000)).isEqualTo(25_100);
    assertThat(clock.at(10_100) - clock.at(1_000)).isEqualTo(29_400);
    assertThat(clock.at(5_000)).isGreaterThanOrEqualTo(sentMillis);
  }
}
