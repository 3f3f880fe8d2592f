package com.tidewell.tideq.base;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class WallClocksTest {
  private static final long HOUR_MILLIS = 3_600_000;

  private final WallClocks clocks = new WallClocks();
  private final WallClocks.Peer near = new WallClocks.Peer();
  private final WallClocks.Peer far = new WallClocks.Peer();
  private long nowMillis = 1_000;

  @Test
  void aPeerThatIsSeldomHeardDoesNotMakeASleepOfTwoSteps() {
    hearNear(0, 0);
    clocks.hear(far, 1, 0, 0, nowMillis);
    hearNear(0, 0);
    hearNear(0, HOUR_MILLIS);
    clocks.hear(far, 1, HOUR_MILLIS, HOUR_MILLIS, nowMillis);

    assertThat(clocks.steadySinceMillis(1, nowMillis)).isLessThan(2_000);
  }

  @Test
  void aPeerThatWakesLaterHasSleptToo() {
    hearNear(0, 0);
    nowMillis += 2_000;
    long wokeMillis = nowMillis;
    hearNear(HOUR_MILLIS, HOUR_MILLIS);

    assertThat(clocks.steadySinceMillis(1, nowMillis)).isGreaterThanOrEqualTo(wokeMillis);
  }

  /** For a second. */
  private void hearNear(long leadMillis, long ownLeadMillis) {
    for (int beat = 0; beat < 10; beat++) {
      nowMillis += 100;
      clocks.hear(near, 1, leadMillis, ownLeadMillis, nowMillis);
    }
  }
}
