package com.tidewell.tideq.raft.health;

import static com.tidewell.tideq.raft.health.LeadShare.Standing.FAR_SLOWER;
import static com.tidewell.tideq.raft.health.LeadShare.Standing.FAULTY;
import static com.tidewell.tideq.raft.health.LeadShare.Standing.SLOWER;
import static com.tidewell.tideq.raft.health.LeadShare.Standing.WELL;
import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.raft.health.LeadShare.ShortPartners;
import org.junit.jupiter.api.Test;

class LeadShareTest {
  private final LeadShare share = new LeadShare();
  private ShortPartners partners = ShortPartners.NONE;
  private long now;

  private int percentAfter(LeadShare.Standing standing, long millis) {
    for (long end = now + millis; now < end; now += 100) share.review(standing, partners, now);
    return share.percent();
  }

  @Test
  void aLoneOutlierIsEjectedUntilItIsWell() {
    assertThat(percentAfter(SLOWER, 10_000)).isEqualTo(100);
    assertThat(percentAfter(FAR_SLOWER, 500)).isZero();
    assertThat(percentAfter(SLOWER, 10_000)).isZero();
    assertThat(percentAfter(WELL, 2_500)).isEqualTo(100);
  }

  @Test
  void besideShortPartnersItGivesUpEverMoreUntilItIsWell() {
    partners = ShortPartners.SOME;
    assertThat(percentAfter(FAR_SLOWER, 3_000)).isEqualTo(75);
    assertThat(percentAfter(FAR_SLOWER, 3_000)).isEqualTo(50);
    assertThat(percentAfter(FAR_SLOWER, 7_000)).isZero();
    assertThat(percentAfter(WELL, 15_000)).isEqualTo(100);
  }

  @Test
  void congestionAloneOnlyCutsItsShare() {
    assertThat(percentAfter(LeadShare.Standing.CONGESTED, 500)).isEqualTo(75);
  }

  @Test
  void aFaultEjectsItAtOnceEvenBesideShortPartners() {
    partners = ShortPartners.SOME;
    assertThat(percentAfter(FAULTY, 500)).isZero();
  }

  @Test
  void relapsesKeepItOutForMinutesUnlessItIsNeeded() {
    for (int spell = 0; spell < 4; spell++) {
      assertThat(percentAfter(FAR_SLOWER, 500)).isZero();
      var _ = percentAfter(WELL, 3_000);
    }
    assertThat(percentAfter(WELL, 100_000)).isZero();

    partners = ShortPartners.SOME;
    assertThat(percentAfter(WELL, 100)).isEqualTo(25);
  }

  @Test
  void noProbationHoldsItDownWhileAllItsPartnersAreShort() {
    partners = ShortPartners.SOME;
    for (int spell = 0; spell < 4; spell++) {
      var _ = percentAfter(FAR_SLOWER, 500);
      var _ = percentAfter(WELL, 3_000);
    }
    assertThat(percentAfter(WELL, 20_000)).isEqualTo(25);

    partners = ShortPartners.ALL;
    assertThat(percentAfter(WELL, 5_000)).isEqualTo(75);

    partners = ShortPartners.SOME;
    assertThat(percentAfter(WELL, 20_000)).isEqualTo(75);
  }
}
