package com.tidewell.tideq.harness.check;

import static com.tidewell.tideq.harness.check.Story.ok;
import static com.tidewell.tideq.harness.check.Story.refused;
import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.harness.history.Event;
import org.junit.jupiter.api.Test;

class RemovalCheckTest {
  private final Story story = new Story().drained().send(ok(0, 1), 1).receive(ok(2, 3), 1, 1);

  @Test
  void deleteByIdAfterTheTimeoutEndsTheMessageAndItsReceipt() {
    story.with(new Event.Removal(ok(14, 15), 1, false)).delete(refused(16, 17), 1, 1);
    assertThat(story.count(ok(18, 19), 0, 0).broken()).isEmpty();
  }

  @Test
  void removalWithinTheTimeoutIsCaught() {
    story.with(new Event.Removal(ok(4, 5), 1, false));
    assertThat(story.broken()).containsOnly(Promise.NOT_FROM_UNDER_A_WORKER);
  }

  @Test
  void refusedRemovalExcusesNoLoss() {
    story.with(new Event.Removal(refused(14, 15), 1, false));
    assertThat(story.broken()).containsOnly(Promise.NOTHING_LOST);
  }

  @Test
  void messageThatIsListedAfterItsRemovalIsCaught() {
    story.with(new Event.Removal(ok(14, 15), 1, false)).list(Story.page(ok(16, 17), 1));
    assertThat(story.broken()).containsOnly(Promise.GONE_STAYS_GONE);
  }
}
