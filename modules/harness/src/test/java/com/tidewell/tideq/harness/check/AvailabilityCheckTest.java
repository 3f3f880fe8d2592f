package com.tidewell.tideq.harness.check;

import static com.tidewell.tideq.harness.check.Story.nanos;
import static com.tidewell.tideq.harness.check.Story.ok;
import static com.tidewell.tideq.harness.check.Story.unknown;
import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.harness.history.Event;
import org.junit.jupiter.api.Test;

class AvailabilityCheckTest {
  private final Story story =
      new Story()
          .with(new Event.NoMajority(0, 1, nanos(10), nanos(20)))
          .with(new Event.Healthy(0, 0, nanos(30), nanos(40)));

  @Test
  void acceptedSendWithoutAMajorityIsCaught() {
    story.send(ok(11, 12), 1);

    assertThat(story.broken()).containsOnly(Promise.NO_ANSWER_WITHOUT_MAJORITY);
  }

  @Test
  void emptyReceiveNeedsAMajorityToo() {
    story.receive(ok(11, 12));

    assertThat(story.broken()).containsOnly(Promise.NO_ANSWER_WITHOUT_MAJORITY);
  }

  @Test
  void callsThatReachOutsideTheOutageMaySucceed() {
    story.send(ok(9, 12), 1).send(ok(19, 21), 2).send(unknown(11, 12), 3);

    assertThat(story.broken()).isEmpty();
  }

  @Test
  void failureWhileHealthyIsCaught() {
    story.send(ok(31, 32), 1).send(unknown(31, 32), 2);

    assertThat(story.broken()).containsOnly(Promise.KEEPS_SERVING);
  }

  @Test
  void hangWhileHealthyIsCaught() {
    story.send(ok(31, 45), 1);

    assertThat(story.broken()).containsOnly(Promise.KEEPS_SERVING);
  }

  @Test
  void callThatMeetsTheNextFaultMayFail() {
    story.send(ok(31, 32), 1).send(unknown(39, 49), 2);

    assertThat(story.broken()).isEmpty();
  }
}
