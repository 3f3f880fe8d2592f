package com.tidewell.tideq.cluster.routing;

import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.base.CallLimits;
import com.tidewell.tideq.base.ClusterClock;
import com.tidewell.tideq.simkit.KnownBug;
import org.junit.jupiter.api.Test;

/** A node restarts, and all its clocks stop before it has heard from a peer. */
class SuspendedAtStartTest {
  private long trueMillis = 1_800_000_000_000L;

  private final class Machine {
    long sleptMillis;
    final ClusterClock clock = new ClusterClock(this::millis, this::millis);

    private long millis() {
      return trueMillis - sleptMillis;
    }
  }

  private final Machine staying = new Machine();
  private final Machine companion = new Machine();

  @Test
  @KnownBug("A node that is suspended just as it starts fails calls on the others when it wakes")
  void itsWakingFailsNoCallOfANodeThatRanThroughout() {
    talk(30_000, companion);
    var restarted = startAndSleep(4_000);
    long arrivedMillis = staying.clock.nowMillis();

    talk(1_000, restarted);

    assertThat(staying.clock.isOlderThan(arrivedMillis, CallLimits.LIFE_MILLIS)).isFalse();
  }

  /** Here too, all that either sees is that the restarted node is 4 s behind. */
  @Test
  void itHidesNoShorterSleepOfTheOther() {
    talk(30_000, companion);
    long arrivedMillis = staying.clock.nowMillis();
    trueMillis += 8_000;
    staying.sleptMillis = 8_000;
    companion.sleptMillis = 8_000;
    var restarted = startAndSleep(12_000);

    talk(1_000, restarted);

    assertThat(staying.clock.isOlderThan(arrivedMillis, CallLimits.LIFE_MILLIS)).isTrue();
  }

  private Machine startAndSleep(long millis) {
    var started = new Machine();
    talk(millis, companion);
    started.sleptMillis = millis;
    return started;
  }

  private void talk(long millis, Machine other) {
    for (long left = millis; left > 0; left -= 100) {
      trueMillis += 100;
      staying.clock.hear(other.clock.reading());
      other.clock.hear(staying.clock.reading());
    }
  }
}
