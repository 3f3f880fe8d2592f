package com.tidewell.tideq.base;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

/** One node and its three peers. A right clock has a lead of 0. */
class WallClocksTest {
  private static final long COUNT = 7;
  private static final long HOUR_MILLIS = 3_600_000;

  private final WallClocks clocks = new WallClocks();
  private final List<WallClocks.Peer> peers =
      List.of(new WallClocks.Peer(), new WallClocks.Peer(), new WallClocks.Peer());
  private long ownLead;
  private long nowMillis;

  @Test
  void aJumpOfItsOwnClockNeverMovesTheDate() {
    hearFor(1_000, 0, 0);

    ownLead = HOUR_MILLIS;
    assertThat(dateLead()).as("before any frame").isZero();
    hearFor(1_000, 0, 0);
    assertThat(dateLead()).isZero();
    assertThat(isSure()).isTrue();
    hearFor(10_000, 0);
    assertThat(dateLead()).as("beside one peer").isZero();
    assertThat(isSure()).isTrue();
    hearFor(10_000);
    assertThat(dateLead()).as("cut off").isZero();
    assertThat(isSure()).isFalse();
  }

  @Test
  void norDoesThatOfItsOnlyPeer() {
    hearFor(1_000, 0);
    hearFor(1_000, -HOUR_MILLIS);

    assertThat(dateLead()).isZero();
  }

  @Test
  void twoClocksThatHaveAlwaysDifferedGiveNoSureDate() {
    hearFor(1_000, HOUR_MILLIS);

    assertThat(isSure()).isFalse();
  }

  @Test
  void theDateFollowsMostClocks() {
    hearFor(1_000, 0, 0);
    hearFor(1_000, HOUR_MILLIS, HOUR_MILLIS);

    assertThat(dateLead()).isEqualTo(HOUR_MILLIS);
  }

  @Test
  void aClockThatIsNearTheOthersIsTakenAsItIs() {
    ownLead = 900;
    hearFor(1_000, 0, 0);

    assertThat(dateLead()).isEqualTo(900);
  }

  @Test
  void aNodeThatIsAloneFollowsItsClockOnceThatIsSet() {
    ownLead = HOUR_MILLIS;
    hearFor(1_000, 0, 0);
    hearFor(10_000);

    ownLead = 0;
    assertThat(dateLead()).isZero();
  }

  @Test
  void everyPeerCountsAgainAfterAShortCut() {
    hearFor(1_900, HOUR_MILLIS, 0, 0);
    hearFor(2_600);
    hearFor(5_000, HOUR_MILLIS, 0, 0);

    assertThat(clocks.middleLead(true, COUNT, ownLead, nowMillis)).isZero();
  }

  private void hearFor(long millis, long... leads) {
    for (long end = nowMillis + millis; nowMillis < end; nowMillis += 100) {
      for (int i = 0; i < leads.length; i++)
        clocks.hear(peers.get(i), COUNT, leads[i], ownLead, nowMillis);
    }
  }

  private long dateLead() {
    return clocks.dateLead(COUNT, ownLead, nowMillis);
  }

  private boolean isSure() {
    return clocks.isDateSure(COUNT, ownLead, nowMillis);
  }
}
