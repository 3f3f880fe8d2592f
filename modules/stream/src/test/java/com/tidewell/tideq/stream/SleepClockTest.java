package com.tidewell.tideq.stream;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import com.tidewell.tideq.storage.Pages;
import java.util.Random;
import org.junit.jupiter.api.Test;

class SleepClockTest {
  private final SleepClock clock =
      new SleepClock(Reflection.newProxy(Pages.class, (_, _, _) -> null));

  @Test
  void aSurvivorsMeasurementCountsAfterThatOfARestartedReplicaWithAnOlderMark() {
    clock.apply(new Command.KeepTime(9_000, 4_000), 10_100);
    clock.apply(new Command.KeepTime(10_000, 40_000), 10_200);

    assertThat(clock.at(10_200) - clock.at(1_000)).isEqualTo(49_000);
  }

  @Test
  void anOutageBetweenTwoEntriesOfTheSameLogTimeCountsOnce() {
    // The new leader had not applied the old one's last entry, and goes on from its time.
    clock.apply(new Command.KeepTime(9_500, 2_500), 10_000);
    // The old leader had.
    clock.apply(new Command.KeepTime(10_000, 2_100), 10_100);

    assertThat(clock.at(10_100) - clock.at(9_000)).isEqualTo(3_100);
  }

  @Test
  void itNeverRunsFurtherThanRealTimeWhenEntriesShareTheirLogTimes() {
    var random = new Random(1);
    var logMillis = new long[20_000];
    var realMillis = new long[logMillis.length];
    for (int entry = 1; entry < logMillis.length; entry++) {
      int stepMillis = random.nextInt(3);
      logMillis[entry] = logMillis[entry - 1] + stepMillis;
      realMillis[entry] = realMillis[entry - 1] + stepMillis + (random.nextBoolean() ? 2_000 : 0);
      int since = Math.max(1, entry - random.nextInt(1, 4));
      clock.apply(
          new Command.KeepTime(logMillis[since], realMillis[entry] - realMillis[since]),
          logMillis[entry]);

      for (int back = 1; back <= entry; back += 1 + back / 4) {
        assertThat(clock.at(logMillis[entry]) - clock.at(logMillis[entry - back]))
            .isLessThanOrEqualTo(realMillis[entry] - realMillis[entry - back]);
      }
    }
  }

  @Test
  void itNeverRunsFurtherThanRealTime() {
    var random = new Random(1);
    var realMillis = new long[20_000];
    for (int second = 1; second < realMillis.length; second++) {
      int outageMillis = random.nextInt(4) == 0 ? random.nextInt(5_000) : 0;
      realMillis[second] = realMillis[second - 1] + 1_000 + outageMillis;
      int since = Math.max(1, second - random.nextInt(1, 4));
      long measuredMillis = random.nextLong(1 + realMillis[second] - realMillis[since]);
      clock.apply(new Command.KeepTime(since * 1000L, measuredMillis), second * 1000L);

      for (int back = 1; back <= second; back += 1 + back / 4) {
        assertThat(clock.at(second * 1000L) - clock.at((second - back) * 1000L))
            .isBetween(back * 1000L, realMillis[second] - realMillis[second - back]);
      }
    }
  }
}
