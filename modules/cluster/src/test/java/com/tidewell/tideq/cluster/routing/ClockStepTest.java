package com.tidewell.tideq.cluster.routing;

import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.base.CallLimits;
import com.tidewell.tideq.base.ClusterClock;
import com.tidewell.tideq.simkit.KnownBug;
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
  @KnownBug("After a jump of all clocks, one restart fails calls on the other nodes")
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
  void aLateFirstFrameOfARestartedNodeMakesNoGap() {
    assertThat(lateFrameMakesAGap(true)).isFalse();
  }

  @Test
  void aLateFirstFrameThatNoOtherHasOvertakenMakesNoGap() {
    assertThat(lateFrameMakesAGap(false)).isFalse();
  }

  private boolean lateFrameMakesAGap(boolean isOvertaken) {
    var gateway = startClock();
    trueMillis += 5_000;
    var restarted = startClock();
    var sender = new ClusterClock.Sender();
    var held = restarted.reading();
    if (isOvertaken) gateway.hear(sender, restarted.reading());
    restarted.hear(gateway.reading());
    trueMillis += 2_000;
    long arrived = gateway.nowMillis();
    if (isOvertaken) gateway.hear(sender, restarted.reading());
    assertThat(gateway.isBeforeGap(arrived)).isFalse();

    gateway.hear(sender, held);

    return gateway.isBeforeGap(arrived);
  }
}
