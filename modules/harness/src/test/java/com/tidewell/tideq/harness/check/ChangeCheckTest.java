package com.tidewell.tideq.harness.check;

import static com.tidewell.tideq.harness.check.Story.ok;
import static com.tidewell.tideq.harness.check.Story.unknown;
import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.harness.history.Call;
import com.tidewell.tideq.harness.history.Event;
import com.tidewell.tideq.harness.history.Outcome;
import org.junit.jupiter.api.Test;

class ChangeCheckTest {
  private static final String FACT = "jobs is shared";

  /** The fact is made by second 1 and ended from 10 to 11. The queue is gone from 21 to 30. */
  private final Story story =
      new Story()
          .with(new Event.Change(ok(0, 1), FACT, true))
          .with(new Event.Change(ok(10, 11), FACT, false))
          .with(new Event.Recreation(ok(20, 21), ok(30, 31)));

  @Test
  void lookThatOverlapsAChangeMaySeeEitherState() {
    look(ok(0.5, 2), false).with(new Event.Look(ok(9, 10.5), FACT, false));
    look(ok(10.5, 12), true);

    assertThat(story.broken()).isEmpty();
  }

  @Test
  void acknowledgedChangeMustShow() {
    assertThat(look(ok(2, 3), false).broken()).containsOnly(Promise.CHANGES_HOLD);
  }

  @Test
  void acknowledgedEndMustShow() {
    assertThat(look(ok(12, 13), true).broken()).containsOnly(Promise.CHANGES_HOLD);
  }

  @Test
  void unansweredChangeMayHappenAfterItsEnd() {
    look(ok(12, 13), true).with(new Event.Change(unknown(0, 0.5), FACT, true));

    assertThat(story.broken()).isEmpty();
  }

  @Test
  void queueIsAbsentOnlyAroundItsDeletion() {
    story.count(ok(19, 20.5).with(Outcome.ABSENT), 0, 0);
    assertThat(story.broken()).isEmpty();

    story.count(ok(32, 33).with(Outcome.ABSENT), 0, 0);
    assertThat(story.broken()).containsOnly(Promise.CHANGES_HOLD);
  }

  @Test
  void deletedQueueMayNotServe() {
    assertThat(story.count(ok(22, 23), 0, 0).broken()).containsOnly(Promise.CHANGES_HOLD);
  }

  @Test
  void newQueueInheritsNoMessage() {
    story.send(ok(2, 3), 1).receive(ok(32, 33), 1, 1);

    assertThat(story.broken()).containsOnly(Promise.GONE_STAYS_GONE);
  }

  @Test
  void resendToTheNewQueueIsANewMessage() {
    story.send(ok(2, 3), 1).with(new Event.Send(ok(32, 33), 1, 1, 0, 0, 2)).count(ok(34, 35), 1, 0);

    assertThat(story.broken()).isEmpty();
  }

  @Test
  void newQueueInheritsNoDedupId() {
    story.send(ok(2, 3), 1).send(ok(32, 33), 1);

    assertThat(story.broken()).containsOnly(Promise.CHANGES_HOLD);
  }

  private Story look(Call call, boolean holds) {
    return story.with(new Event.Look(call, FACT, holds));
  }
}
