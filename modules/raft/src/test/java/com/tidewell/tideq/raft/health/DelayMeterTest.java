package com.tidewell.tideq.raft.health;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import com.tidewell.tideq.base.Loop;
import com.tidewell.tideq.simkit.SimProcess;
import com.tidewell.tideq.simkit.Simulation;
import com.tidewell.tideq.storage.Storage;
import org.junit.jupiter.api.Test;

class DelayMeterTest {
  private static final int TICK_MILLIS = 100;

  private final Simulation simulation = new Simulation(1);
  private final SimProcess process = new SimProcess(simulation);
  private final Loop loop = process.newLoop();
  private long syncedAddress;
  private final Storage storage =
      Reflection.newProxy(
          Storage.class,
          (_, method, _) -> method.getName().equals("syncedAddress") ? syncedAddress : 0L);
  private final DelayMeter meter = new DelayMeter(loop, storage, TICK_MILLIS);
  private Delays delays = Delays.NONE;

  private void tick() {
    delays = meter.tick(loop.nowMillis() % TICK_MILLIS, RoundTrip.NONE);
    loop.onNextBeat(TICK_MILLIS, this::tick);
  }

  /** For 3 s it runs a tenth of the time, and at every tick. */
  private void throttle(boolean syncs) {
    for (int round = 0; round < 60; round++) {
      if (syncs) syncedAddress++;
      simulation.runFor(5);
      process.pause();
      simulation.runFor(45);
      process.resume();
    }
  }

  @Test
  void loopThatRunsOnlyAtItsTicksIsStillLateOnceItsWritesStop() {
    simulation.runFor(TICK_MILLIS - loop.nowMillis() % TICK_MILLIS);
    loop.execute(this::tick);
    throttle(/* syncs= */ true);
    assertThat(delays.starved()).isTrue();

    throttle(/* syncs= */ false);
    assertThat(delays.starved()).isTrue();

    simulation.runFor(2_000);
    assertThat(delays).isEqualTo(Delays.NONE);
  }
}
