package com.tidewell.tideq.raft.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.base.Decoder;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;

class BootHistoryTest {
  private final RandomGenerator random = new SplittableRandom(1);

  @Test
  void sightingBeyondTheRecoveredEndOfARunIsALoss() {
    var first = new BootHistory(null, 0, 1_000, random);
    var second = reboot(first, 500, 2_000);

    assertThat(second.rankIfForgotten(new Sighting(first.boot(), 500))).isZero();
    assertThat(second.rankIfForgotten(new Sighting(first.boot(), 501))).isEqualTo(first.boot());
    assertThat(second.rankIfForgotten(new Sighting(second.boot(), 9_999))).isZero();
  }

  @Test
  void runThatARollbackErasedOutranksTheImageAlthoughItsClockWasSetBack() {
    var image = new BootHistory(null, 0, 1_000_000, random);
    var erased = reboot(image, 500, 5);

    var rolledBack = reboot(image, 500, 6);

    assertThat(rolledBack.rankIfForgotten(new Sighting(erased.boot(), 1)))
        .isGreaterThan(image.boot());
  }

  @Test
  void runTooOldToBeKeptIsNoLoss() {
    var first = new BootHistory(null, 0, 1_000, random);
    var latest = first;
    for (int i = 0; i < 1_000; i++) latest = reboot(latest, 500, 2_000);

    assertThat(latest.rankIfForgotten(new Sighting(first.boot(), 400))).isZero();
  }

  private BootHistory reboot(BootHistory disk, long recoveredAddress, long wallMillis) {
    return new BootHistory(new Decoder(disk.toBytes()), recoveredAddress, wallMillis, random);
  }
}
