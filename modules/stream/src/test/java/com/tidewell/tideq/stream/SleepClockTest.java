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
