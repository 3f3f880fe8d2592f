package com.tidewell.tideq.stream;

import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.base.Decoder;
import org.junit.jupiter.api.Test;

class SerialsTest {
  private static final long LATER_MILLIS = 2 * Stream.DEDUP_WINDOW_MILLIS;

  /** Messages 1 to 4 are of the first epoch, 5 to 7 of the second, and 8 on of the third. */
  private final Serials serials = Serials.NONE.with(5, 1_000, 0, 0).with(8, 9_000, 0, 0);

  @Test
  void eachMessageKeepsTheBaseOfItsOwnEpoch() {
    long[] expected = {1, 2, 3, 4, 1_005, 1_006, 1_007, 9_008, 9_009};
    var stored = Serials.decode(new Decoder(serials.toBytes()));

    for (int sequence = 1; sequence <= 9; sequence++) {
      assertThat(stored.of(sequence)).isEqualTo(expected[sequence - 1]);
      assertThat(stored.sequenceOf(expected[sequence - 1], 9)).isEqualTo(sequence);
    }
  }

  @Test
  void numbersThatAForgottenPastGaveOutNameNoMessage() {
    for (long serial :
        new long[] {Long.MIN_VALUE, 0, 5, 1_004, 1_008, 9_007, 9_010, Long.MAX_VALUE})
      assertThat(serials.sequenceOf(serial, 9)).as("serial %d", serial).isZero();
  }

  @Test
  void anEpochIsKeptWhileItHasAMessageOrADedupKey() {
    assertThat(serials.with(10, 50_000, LATER_MILLIS, 6).of(7)).isEqualTo(1_007);
    assertThat(serials.with(10, 50_000, 1_000, 9).of(7)).isEqualTo(1_007);
    assertThat(serials.with(10, 50_000, LATER_MILLIS, 9).spans()).hasSize(2);
  }
}
