package com.tidewell.tideq.transport;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class OverworkTest {
  private double othersLoad = 0.2;
  private final Overwork overwork = new Overwork(() -> othersLoad);

  private boolean isOverworkedAt(double load) {
    overwork.judge(load);
    return overwork.isPresent();
  }

  @Test
  void theVerdictOutlastsTheFallInLoadThatHelpBrings() {
    assertThat(isOverworkedAt(0.7)).isFalse();
    assertThat(isOverworkedAt(0.95)).isTrue();
    assertThat(isOverworkedAt(0.65)).isTrue();
    assertThat(isOverworkedAt(0.4)).isFalse();
  }

  @Test
  void aBusyLoopGivesUpClientsUntilItIsNoBusierThanTheOthers() {
    othersLoad = 0.7;
    overwork.judge(0.9);
    assertThat(overwork.isAboveShare()).isTrue();
    assertThat(overwork.isPresent()).isFalse();
    overwork.judge(0.75);
    assertThat(overwork.isAboveShare()).isFalse();
  }

  @Test
  void aLoopWithTimeToSpareKeepsItsClients() {
    overwork.judge(0.6);
    assertThat(overwork.isAboveShare()).isFalse();
  }

  @Test
  void noLoopIsOverworkedWhileAllAreBusy() {
    assertThat(isOverworkedAt(0.95)).isTrue();

    othersLoad = 0.8;

    assertThat(isOverworkedAt(0.7)).isFalse();
    assertThat(isOverworkedAt(1)).isFalse();
  }
}
