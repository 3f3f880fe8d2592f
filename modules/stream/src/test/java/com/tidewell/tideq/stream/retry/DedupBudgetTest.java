package com.tidewell.tideq.stream.retry;

import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.stream.Stream;
import org.junit.jupiter.api.Test;

/** Subjects 10 to 19 are one owner's, and 20 to 29 another's. */
class DedupBudgetTest {
  private final DedupBudget budget = new DedupBudget(16_000, subject -> subject / 10);
  private final DedupBudget.Share stream = budget.newShare();

  private boolean sends(long subject, long nowMillis) {
    return budget.admitsSend(subject, budget.level(), nowMillis);
  }

  private boolean purges(long subject) {
    return budget.admitsMark(subject, budget.level(), 0);
  }

  @Test
  void theFlooderStopsFirstOnAllItsSubjectsThenTheQuietOwnerAndPurgesLast() {
    for (long subject = 10; subject < 19; subject++) budget.countAppends(subject, 200, 0);
    budget.countAppends(20, 10, 0);
    var flood = stream.allocate(14_480, true);
    assertThat(sends(19, 0)).isFalse();
    assertThat(sends(20, 0)).isTrue();

    var _ = stream.allocate(1_520, true);
    assertThat(sends(20, 0)).isFalse();
    assertThat(purges(10)).isTrue();

    var _ = stream.allocate(1_600, true);
    assertThat(purges(10)).isFalse();
    assertThat(purges(20)).isFalse();

    stream.free(flood);
    assertThat(sends(19, 0)).isTrue();
    assertThat(sends(20, 0)).isTrue();
  }

  @Test
  void aFloodOfPurgesStopsItsOwnerAlone() {
    while (purges(10)) {
      budget.countMark(10, 0);
      var _ = stream.allocate(8, true);
    }

    assertThat(sends(10, 0)).isFalse();
    assertThat(sends(20, 0)).isTrue();
    assertThat(purges(20)).isTrue();
  }

  @Test
  void keysCountAgainstTheirOwnerForOneWindow() {
    budget.countAppends(10, 1_800, 0);
    var _ = stream.allocate(14_400, true);

    assertThat(sends(10, Stream.DEDUP_WINDOW_MILLIS)).isFalse();
    assertThat(sends(10, Stream.DEDUP_WINDOW_MILLIS * 8 / 7)).isTrue();
  }
}
