package com.tidewell.tideq.harness.check;

import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.harness.history.Call;
import com.tidewell.tideq.harness.history.Event;
import com.tidewell.tideq.harness.history.Outcome;
import java.util.List;
import org.junit.jupiter.api.Test;

class ReuseCheckTest {
  @Test
  void aSendThatIsSurelyNewMayNotGetAnOldId() {
    assertThat(check(sent(0, 1, 7), sent(305, 306, 7)).broken())
        .containsExactly(Promise.NOTHING_LOST);
  }

  @Test
  void aSendThatIsSurelyAResendMayNotGetANewId() {
    assertThat(check(sent(0, 1, 7), sent(310, 311, 8), sent(600, 601, 9)).broken())
        .containsExactly(Promise.ONE_ID_PER_SEND);
  }

  @Test
  void aSendThatSpansTheEndMayGetEither() {
    assertThat(check(sent(0, 1, 7), sent(295, 310, 7)).passed()).isTrue();
    assertThat(check(sent(0, 1, 7), sent(295, 310, 8)).passed()).isTrue();
  }

  @Test
  void theFiveMinutesMayHaveBegunWithASendThatGotNoAnswer() {
    var lost = new Event.Reuse(call(0, 1, Outcome.UNKNOWN), 1, 0);

    assertThat(check(lost, sent(200, 201, 7), sent(305, 306, 8)).passed()).isTrue();
    assertThat(check(lost, sent(200, 201, 7), sent(250, 251, 8)).passed()).isFalse();
  }

  private static Verdict check(Event... history) {
    return Checker.check(List.of(history));
  }

  private static Event sent(int startSeconds, int endSeconds, long messageId) {
    return new Event.Reuse(call(startSeconds, endSeconds, Outcome.OK), 1, messageId);
  }

  private static Call call(int startSeconds, int endSeconds, Outcome outcome) {
    return new Call(0, 1, startSeconds * 1_000_000_000L, endSeconds * 1_000_000_000L, outcome);
  }
}
