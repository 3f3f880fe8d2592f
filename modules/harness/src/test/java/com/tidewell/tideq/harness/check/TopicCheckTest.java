package com.tidewell.tideq.harness.check;

import static com.tidewell.tideq.harness.check.Story.inQueue;
import static com.tidewell.tideq.harness.check.Story.ok;
import static com.tidewell.tideq.harness.check.Story.unknown;
import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.harness.history.Call;
import com.tidewell.tideq.harness.history.Event;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The queue's filter passes even keys. It is subscribed from second 2 to second 10. */
class TopicCheckTest {
  private static final int TOPIC = 1;

  private static Story subscribed() {
    return new Story()
        .with(new Event.Queue(0, "routes.fifo", true, Event.Queue.NONE, 0))
        .with(new Event.Subscriber(0, TOPIC, 2))
        .with(new Event.Subscription(ok(1, 2), true))
        .with(new Event.Subscription(ok(10, 11), false));
  }

  private static Story published(Call call, long key) {
    return subscribed().send(inQueue(TOPIC, call), key);
  }

  @Test
  void aCopyThatNeverComesIsFound() {
    assertThat(published(ok(3, 4), 2).drained().broken())
        .containsExactly(Promise.EACH_SUBSCRIBER_GETS_IT);
    assertThat(
            published(ok(3, 4), 2)
                .receive(ok(20, 21), 2, 1)
                .delete(ok(22, 23), 2, 1)
                .drained()
                .broken())
        .isEmpty();
  }

  @Test
  void aPublishThatIsUnansweredOrOverlapsAChangeMayOrMayNotArrive() {
    for (Call call : List.of(unknown(3, 4), ok(1.5, 3), ok(9, 10.5))) {
      assertThat(published(call, 2).drained().broken()).isEmpty();
      assertThat(published(call, 2).receive(ok(20, 21), 2, 1).broken()).isEmpty();
    }
  }

  @Test
  void aCopyFromOutsideTheSubscriptionOrItsFilterIsFound() {
    assertThat(published(ok(0, 0.5), 2).receive(ok(20, 21), 2, 1).broken())
        .contains(Promise.NOTHING_INVENTED);
    assertThat(published(ok(12, 13), 2).receive(ok(20, 21), 2, 1).broken())
        .contains(Promise.NOTHING_INVENTED);
    assertThat(published(ok(3, 4), 3).receive(ok(20, 21), 3, 1).broken())
        .contains(Promise.NOTHING_INVENTED);
  }

  @Test
  void aSecondCopyIsFound() {
    var story = published(ok(3, 4), 2).receive(ok(5, 6), 2, 1).delete(ok(7, 8), 2, 1);
    assertThat(story.receive(ok(20, 21), new Event.Delivery(2, 2, 99, 999, 1)).broken())
        .contains(Promise.ONE_ID_PER_SEND);
  }

  @Test
  void aCopyThatOvertakesAnEarlierPublishOrItsOwnBatchIsFound() {
    for (Call second : List.of(ok(5, 6), ok(3, 4))) {
      var story =
          published(ok(3, 4), 2)
              .send(inQueue(TOPIC, second), 4)
              .receive(ok(20, 21), 4, 1)
              .delete(ok(22, 23), 4, 1)
              .receive(ok(24, 25), 2, 1)
              .delete(ok(26, 27), 2, 1);
      assertThat(story.broken()).containsExactly(Promise.FIFO_ORDER);
    }
  }
}
