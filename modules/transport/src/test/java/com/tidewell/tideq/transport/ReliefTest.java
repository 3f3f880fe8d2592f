package com.tidewell.tideq.transport;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ReliefTest {
  private double othersLoad = 0.2;
  private final Relief relief = new Relief(() -> othersLoad);

  @Test
  void reliefOutlastsTheFallInLoadThatItBrings() {
    assertThat(relief.isNeededAt(0.7)).isFalse();
    assertThat(relief.isNeededAt(0.95)).isTrue();
    assertThat(relief.isNeededAt(0.65)).isTrue();
    assertThat(relief.isNeededAt(0.4)).isFalse();
  }

  @Test
  void busyLoopsRelieveNobody() {
    assertThat(relief.isNeededAt(0.95)).isTrue();

    othersLoad = 0.8;

    assertThat(relief.isNeededAt(0.7)).isFalse();
    assertThat(relief.isNeededAt(1)).isFalse();
  }
}
