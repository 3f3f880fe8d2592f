package com.tidewell.tideq.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.base.CallLimits;
import com.tidewell.tideq.base.ClusterClock;
import com.tidewell.tideq.simkit.KnownBug;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

/**
 * All wall clocks are stepped by 2 s, and later one node restarts. The rest is in the base module,
 * which cannot mark a known bug.
 */
class ClockStepTest {
  private long trueMillis = 1_800_000_000_000L;
  private long stepMillis;

  @Test
  void restartLongAfterTheStepFailsNoCallOfAnotherNode() {
    assertThat(restartFailsCalls(140_000)).isFalse();
  }

  @Test
  @KnownBug("After a step of all clocks, one restart fails calls on the other nodes")
  void restartSoonAfterTheStepFailsNoCallOfAnotherNode() {
    assertThat(restartFailsCalls(20_000)).isFalse();
  }

  private boolean restartFailsCalls(long afterMillis) {
    var staying = startClock();
    var restarting = startClock();
    talk(30_000, staying, restarting);
    stepMillis = 2_000;
    talk(afterMillis, staying, restarting);
    long arrivedMillis = staying.nowMillis();

    talk(1_000, staying, startClock());

    return staying.isOlderThan(arrivedMillis, CallLimits.LIFE_MILLIS);
  }

  private ClusterClock startClock() {
    return new ClusterClock(() -> trueMillis, () -> trueMillis + stepMillis);
  }

  private void talk(long millis, ClusterClock one, ClusterClock other) {
    for (long left = millis; left > 0; left -= 100) {
      trueMillis += 100;
      one.hear(other.reading());
      other.hear(one.reading());
    }
  }

  @Test
  @KnownBug("A late packet from a node that has just restarted can fail its peers' calls")
  void aLateFirstFrameOfARestartedNodeMakesNoGap() {
    var trueMillis = new AtomicLong(1_800_000_000_000L);
    var gateway = new ClusterClock(trueMillis::get, trueMillis::get);
    trueMillis.addAndGet(5_000);
    var restarted = new ClusterClock(trueMillis::get, trueMillis::get);
    var held = restarted.reading();
    gateway.hear(restarted.reading());
    restarted.hear(gateway.reading());
    trueMillis.addAndGet(2_000);
    long arrived = gateway.nowMillis();
    gateway.hear(restarted.reading());
    assertThat(gateway.isBeforeGap(arrived)).isFalse();

    gateway.hear(held);

    assertThat(gateway.isBeforeGap(arrived)).isFalse();
  }
}
