package com.tidewell.tideq.stream;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class DedupBudgetTest {
  @Test
  void theBusyStreamStopsFirstThenTheQuietOneAndPurgesLast() {
    var budget = new DedupBudget(1_600);
    var busy = budget.newShare();
    var quiet = budget.newShare();
    var _ = quiet.allocate(80, true);

    var flood = busy.allocate(1_440, true);
    assertThat(busy.hasRoomForSends()).isFalse();
    assertThat(quiet.hasRoomForSends()).isTrue();

    var _ = quiet.allocate(80, true);
    assertThat(quiet.hasRoomForSends()).isFalse();
    assertThat(busy.hasRoomForMarks()).isTrue();

    var _ = quiet.allocate(160, true);
    assertThat(busy.hasRoomForMarks()).isFalse();

    busy.free(flood);
    assertThat(busy.hasRoomForSends()).isTrue();
    assertThat(quiet.hasRoomForSends()).isTrue();
  }
}
