package com.tidewell.tideq.harness.check;

import static com.tidewell.tideq.harness.check.Story.inQueue;
import static com.tidewell.tideq.harness.check.Story.ok;
import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.harness.history.Event;
import org.junit.jupiter.api.Test;

class MoveCheckTest {
  private final Story story =
      new Story()
          .with(new Event.Queue(0, "jobs", false, 1, 1))
          .with(new Event.Drained(1))
          .drained()
          .send(ok(0, 1), 1)
          .receive(ok(2, 3), 1, 1);

  @Test
  void messageMovesAfterItsLastDeliveryAndMayCountInBothMeanwhile() {
    story
        .count(ok(14, 15), 0, 1)
        .count(inQueue(1, ok(14, 15)), 1, 0)
        .count(ok(16, 17), 0, 0)
        .receive(inQueue(1, ok(20, 21)), 1, 2)
        .delete(inQueue(1, ok(22, 23)), 1, 2);

    assertThat(story.broken()).isEmpty();
  }

  @Test
  void messageInNeitherQueueIsLost() {
    story.count(ok(16, 17), 0, 0);

    assertThat(story.broken()).containsOnly(Promise.NOTHING_LOST);
  }

  @Test
  void deadLetterThatIsDeletedByItsIdIsNotLost() {
    story.with(new Event.Removal(inQueue(1, ok(20, 21)), 1, false));
    assertThat(story.broken()).isEmpty();
  }

  @Test
  void extraDeliveryIsCaught() {
    story.receive(ok(20, 21), 1, 2).delete(ok(22, 23), 1, 2);

    assertThat(story.broken()).containsOnly(Promise.DEAD_LETTERED_ONCE);
  }

  @Test
  void deletedMessageMayNotMove() {
    story
        .delete(ok(4, 5), 1, 1)
        .receive(inQueue(1, ok(20, 21)), 1, 2)
        .delete(inQueue(1, ok(22, 23)), 1, 2);

    assertThat(story.broken()).containsOnly(Promise.DEAD_LETTERED_ONCE);
  }

  @Test
  void secondCopyInTheTargetIsCaught() {
    story
        .receive(inQueue(1, ok(20, 21)), 1, 2)
        .delete(inQueue(1, ok(22, 23)), 1, 2)
        .count(inQueue(1, ok(24, 25)), 1, 0);

    assertThat(story.broken()).containsOnly(Promise.EXACT_COUNTS);
  }

  @Test
  void deadLetterThatNobodySawIsRedrivenUnderANewId() {
    redrivenToQueue2()
        .receive(inQueue(2, ok(20, 21)), redriven(7))
        .delete(inQueue(2, ok(22, 23)), 1, 1);

    assertThat(story.broken()).isEmpty();
  }

  @Test
  void deletedMessageHasACopyToRedriveOnlyIfItWasResentAfterTheDedupWindow() {
    redrivenToQueue2()
        .delete(ok(4, 5), 1, 1)
        .send(ok(200, 201), 1)
        .receive(inQueue(2, ok(420, 421)), redriven(7))
        .delete(inQueue(2, ok(422, 423)), 1, 1);
    assertThat(story.broken()).containsOnly(Promise.NOTHING_INVENTED);

    story.send(ok(400, 401), 1);
    assertThat(story.broken()).isEmpty();
  }

  @Test
  void messageInNoneOfThreeQueuesIsLost() {
    assertThat(redrivenToQueue2().broken()).containsOnly(Promise.NOTHING_LOST);
  }

  @Test
  void deletedDeadLetterMayNotBeRedriven() {
    redrivenToQueue2()
        .receive(inQueue(1, ok(16, 17)), 1, 2)
        .delete(inQueue(1, ok(18, 19)), 1, 2)
        .receive(inQueue(2, ok(20, 21)), redriven(7))
        .delete(inQueue(2, ok(22, 23)), 1, 1);

    assertThat(story.broken()).containsOnly(Promise.REDRIVEN_ONCE);
  }

  @Test
  void secondRedriveIsCaught() {
    redrivenToQueue2().receive(inQueue(2, ok(20, 21)), redriven(7), redriven(8));

    assertThat(story.broken()).contains(Promise.ONE_ID_PER_SEND);
  }

  private Story redrivenToQueue2() {
    return story.with(new Event.Queue(1, "parked", false, 2, 0)).with(new Event.Drained(2));
  }

  private static Event.Delivery redriven(long newId) {
    return new Event.Delivery(1, 1, newId, 101, 1);
  }
}
