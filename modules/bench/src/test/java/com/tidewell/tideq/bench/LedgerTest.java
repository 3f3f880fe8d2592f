package com.tidewell.tideq.bench;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LedgerTest {
  private final Ledger ledger = new Ledger();

  @Test
  void messageIsCompleteOnceAcknowledgedAndDeletedInEitherOrder() {
    ledger.delete(31);
    ledger.acknowledge(32);
    assertThat(ledger.completed()).isZero();

    ledger.acknowledge(31);
    ledger.delete(32);
    assertThat(ledger.completed()).isEqualTo(2);
  }

  @Test
  void secondDeleteIsNoticedLongAfterItsPageWasDropped() {
    IntStream.range(0, 400_000)
        .parallel()
        .forEach(step -> {
          if (step % 2 == 0) {
            ledger.acknowledge(step / 2);
          } else {
            assertThat(ledger.delete(step / 2)).isTrue();
          }
        });

    assertThat(ledger.completed()).isEqualTo(200_000);
    assertThat(ledger.delete(7)).isFalse();
    assertThat(ledger.delete(199_999)).isFalse();
  }
}
