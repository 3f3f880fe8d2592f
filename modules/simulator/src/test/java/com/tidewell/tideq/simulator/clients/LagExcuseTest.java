package com.tidewell.tideq.simulator.clients;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class LagExcuseTest {
  private final LagExcuse excuse = new LagExcuse();

  @Test
  void inAStormItEndsOnceTheStreamHasHadAMajorityForThreeSeconds() {
    excuse.laggedNeedlessly(3_000);
    assertThat(excuse.covers(/* isBehind= */ true, /* isStormy= */ true, 0)).isTrue();
    assertThat(excuse.covers(/* isBehind= */ true, /* isStormy= */ true, 60_000)).isTrue();

    excuse.laggedNeedlessly(50);

    assertThat(excuse.covers(/* isBehind= */ true, /* isStormy= */ true, 60_050)).isFalse();
  }

  @Test
  void inACalmItEndsAfter600Millis() {
    assertThat(excuse.covers(/* isBehind= */ true, /* isStormy= */ false, 0)).isTrue();
    assertThat(excuse.covers(/* isBehind= */ true, /* isStormy= */ false, 599)).isTrue();
    assertThat(excuse.covers(/* isBehind= */ true, /* isStormy= */ false, 600)).isFalse();
  }

  @Test
  void aLeaderThatHasTheMessageHasNone() {
    assertThat(excuse.covers(/* isBehind= */ false, /* isStormy= */ true, 0)).isFalse();
  }
}
