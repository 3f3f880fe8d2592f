package com.tidewell.tideq.harness.check;

import static com.tidewell.tideq.harness.check.Story.delivery;
import static com.tidewell.tideq.harness.check.Story.ok;
import static com.tidewell.tideq.harness.check.Story.unknown;
import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.harness.history.Event;
import org.junit.jupiter.api.Test;

class FifoCheckTest {
  private final Story story =
      new Story()
          .with(new Event.Queue(0, "a.fifo", true, Event.Queue.NONE, 0))
          .send(ok(0, 1), 1)
          .send(ok(2, 3), 2);

  @Test
  void laterMessageMayNotComeFirst() {
    story.receive(ok(4, 5), 2, 1);

    assertThat(story.broken()).containsOnly(Promise.FIFO_ORDER);
  }

  @Test
  void laterMessageWaitsWhileAnEarlierOneIsInFlight() {
    story.receive(ok(4, 5), 1, 1).receive(ok(6, 7), 2, 1);

    assertThat(story.broken()).containsOnly(Promise.FIFO_ORDER);
  }

  @Test
  void oneReplyMustKeepTheOrder() {
    story.receive(ok(4, 5), delivery(2, 1), delivery(1, 1));

    assertThat(story.broken()).containsOnly(Promise.FIFO_ORDER);
  }

  @Test
  void releasedHeadComesAgainWhileItsSuccessorIsInFlight() {
    story
        .receive(ok(4, 5), delivery(1, 1), delivery(2, 1))
        .change(ok(6, 7), 1, 1, 0)
        .receive(ok(8, 9), 1, 2);

    assertThat(story.broken()).isEmpty();
  }

  @Test
  void unansweredDeleteMayHaveFreedTheGroup() {
    story.receive(ok(4, 5), 1, 1).delete(unknown(6, 7), 1, 1).receive(ok(8, 9), 2, 1);

    assertThat(story.broken()).isEmpty();
  }

  @Test
  void overlappingSendsAndOtherGroupsHaveNoOrder() {
    story
        .send(ok(0, 3), 3)
        .with(new Event.Send(ok(4, 5), 4, 4, 1, 0, 4))
        .receive(ok(6, 7), delivery(4, 1), delivery(3, 1));

    assertThat(story.broken()).isEmpty();
  }

  @Test
  void entriesOfOneBatchKeepTheirOrder() {
    assertThat(batchOf1And2().receive(ok(2, 3), delivery(1, 1), delivery(2, 1)).broken()).isEmpty();
    assertThat(batchOf1And2().receive(ok(2, 3), delivery(2, 1), delivery(1, 1)).broken())
        .containsOnly(Promise.FIFO_ORDER);
    assertThat(batchOf1And2().receive(ok(2, 3), 2, 1).broken()).containsOnly(Promise.FIFO_ORDER);
  }

  private static Story batchOf1And2() {
    return new Story()
        .with(new Event.Queue(0, "jobs.fifo", true, Event.Queue.NONE, 0))
        .send(ok(0, 1), 1)
        .send(ok(0, 1), 2);
  }
}
