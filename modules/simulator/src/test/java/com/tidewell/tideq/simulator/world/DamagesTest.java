package com.tidewell.tideq.simulator.world;

import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.harness.history.Call;
import com.tidewell.tideq.harness.history.Outcome;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Node 1 is damaged at 5 s, and it is now 8 s. */
class DamagesTest {
  private static final long MILLI = 1_000_000;

  private final World world = new World(1, null);

  @BeforeEach
  void damage() {
    world.found();
    world.simulation.runFor(5_000);
    world.machines().getFirst().hideDamage();
    world.simulation.runFor(3_000);
  }

  @Test
  void damageThatCostsNoBodyExcusesNothing() {
    assertThat(excuses(0, 4_000, 6_000)).isFalse();
  }

  @Test
  void aMissingBodyExcusesFromItsDiscoveryUntilASecondAfterItsRepair() {
    world.damages.lacksABody(1, 0);

    assertThat(excuses(0, 4_000, 7_900)).isFalse();
    assertThat(excuses(0, 4_000, 8_000)).isTrue();
    assertThat(excuses(0, 4_000, 8_990)).isTrue();
    assertThat(excuses(0, 4_000, 9_010)).isFalse();
  }

  @Test
  void itExcusesNoOtherShardAndNoLaterSend() {
    world.damages.lacksABody(1, 0);

    assertThat(excuses(1, 4_000, 8_000)).isFalse();
    assertThat(excuses(0, 5_010, 8_000)).isFalse();
  }

  @Test
  void aNodeWithASoundDiskHasNoExcuse() {
    world.damages.lacksABody(2, 0);

    assertThat(excuses(0, 4_000, 8_000)).isFalse();
  }

  private boolean excuses(int shard, long sentMillis, long receiveMillis) {
    var receive = new Call(0, 1, receiveMillis * MILLI, (receiveMillis + 1) * MILLI, Outcome.OK);
    return world.damages.mayAffect(shard, sentMillis * MILLI, receive);
  }
}
