package com.tidewell.tideq.base;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class SharedQuotaTest {
  @Test
  void shardsTogetherKeepToTheLimitAndEachHasItsOwnPart() {
    var shared = new SharedQuota(800, 4);
    var stalled = shared.newPart();
    var busy = shared.newPart();
    assertThat(fill(stalled)).isEqualTo(500);
    assertThat(fill(busy)).isEqualTo(100);
    assertThat(fill(shared.newPart()) + fill(shared.newPart())).isEqualTo(200);

    stalled.giveBack(450);
    assertThat(fill(busy)).isEqualTo(400);
    assertThat(fill(stalled)).isEqualTo(50);
  }

  private static int fill(Quota part) {
    int taken = 0;
    for (; !part.isSpent(); taken++) part.take(1);
    return taken;
  }
}
