package com.tidewell.tideq.harness.check;

import static com.tidewell.tideq.harness.check.Story.ok;
import static com.tidewell.tideq.harness.check.Story.unknown;
import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.harness.history.Event;
import org.junit.jupiter.api.Test;

class EmptyReceiveCheckTest {
  private final Story story = new Story().receive(ok(3, 4));

  @Test
  void aMessageThatWaitedThroughoutMustBeGiven() {
    story.send(ok(1, 2), 7).receive(ok(5, 6), 7, 1);

    assertThat(story.broken()).containsExactly(Promise.EMPTY_MEANS_EMPTY);
  }

  @Test
  void anotherReceiveThatClaimedNothingIsNoExcuse() {
    story.send(ok(1, 2), 7).receive(unknown(2.5, 4.5)).receive(ok(5, 6), 7, 1);

    assertThat(story.broken()).containsExactly(Promise.EMPTY_MEANS_EMPTY);
  }

  @Test
  void aDeliveryWhoseAnswerWasLostIsOne() {
    story.send(ok(1, 2), 7).receive(unknown(2.5, 2.6)).receive(ok(15, 16), 7, 2);

    assertThat(story.broken()).isEmpty();
  }

  @Test
  void soIsADeliveryThatOverlapsIt() {
    assertThat(story.send(ok(1, 2), 7).receive(ok(3.9, 6), 7, 1).broken()).isEmpty();
  }

  @Test
  void aSendThatOverlapsItMayComeSecond() {
    assertThat(story.send(ok(1, 3.1), 7).receive(ok(5, 6), 7, 1).broken()).isEmpty();
  }

  @Test
  void aDelayMayRunLong() {
    story.with(new Event.Send(ok(0, 1), 7, 7, 0, 1_000, 7)).receive(ok(5, 6), 7, 1);

    assertThat(story.broken()).isEmpty();
  }
}
