package com.tidewell.tideq.cluster.routing;

import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.api.Refusal;
import com.tidewell.tideq.base.Decoder;
import com.tidewell.tideq.cluster.routing.Dispatch.Moment;
import com.tidewell.tideq.cluster.routing.Dispatch.Verdict;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DispatchTest {
  private static final long PATIENCE_MILLIS = 10_000;

  /**
   * Unless the words say otherwise, it is a tenant's first attempt with time to spare, at a shard
   * that has just answered, on a crowded node.
   */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          UNHINDERED          | SERVING     | -                   | GO
          UNHINDERED          | CATCHING_UP | -                   | GO
          UNHINDERED          | SEEKING     | -                   | WAIT
          UNHINDERED          | DOWN        | -                   | WAIT
          UNHINDERED          | SERVING     | no credit           | WAIT
          UNHINDERED          | SERVING     | congested           | WAIT_FOR_LINK
          UNHINDERED          | SERVING     | no credit congested | WAIT
          UNHINDERED          | SERVING     | late abandoned      | GO
          FIRST_IN_LINE       | SERVING     | -                   | GO
          FIRST_IN_LINE       | SERVING     | late                | OVERLOADED
          FIRST_IN_LINE       | SERVING     | abandoned           | OVERLOADED
          FIRST_IN_LINE       | SERVING     | late repeated       | GO
          FIRST_IN_LINE       | SERVING     | late congested      | WAIT_FOR_LINK
          FIRST_IN_LINE       | CATCHING_UP | late                | GO
          FIRST_IN_LINE       | DOWN        | late abandoned      | WAIT
          LONG_WITHOUT_CREDIT | SERVING     | -                   | OVERLOADED
          LONG_WITHOUT_CREDIT | SERVING     | few waiting         | WAIT
          LONG_WITHOUT_CREDIT | SERVING     | silent              | WAIT
          LONG_WITHOUT_CREDIT | SERVING     | own                 | WAIT
          LONG_WITHOUT_CREDIT | SERVING     | repeated            | WAIT
          LONG_WITHOUT_CREDIT | CATCHING_UP | -                   | WAIT
          LONG_WITHOUT_CREDIT | SEEKING     | -                   | WAIT
          LONG_WITHOUT_CREDIT | DOWN        | silent              | WAIT
          LONG_WITHOUT_TURN   | SERVING     | -                   | OVERLOADED
          LONG_WITHOUT_TURN   | SERVING     | few waiting         | WAIT
          LONG_WITHOUT_TURN   | CATCHING_UP | -                   | WAIT
          LONG_WITHOUT_TURN   | DOWN        | silent              | OVERLOADED
          OUT_OF_TIME         | SERVING     | -                   | OVERLOADED
          OUT_OF_TIME         | SERVING     | repeated            | UNAVAILABLE
          OUT_OF_TIME         | DOWN        | silent              | UNAVAILABLE
          """)
  void callGoesWaitsOrIsRefused(Moment moment, RouteState state, String words, Verdict verdict) {
    var call = new PendingCall(0);
    call.account = words.contains("own") ? 0 : 1;
    call.attempts = words.contains("repeated") ? 1 : 0;
    call.giveUpMillis = PATIENCE_MILLIS;
    if (words.contains("abandoned")) call.context = new Abandoned();
    long now = words.contains("late") ? PATIENCE_MILLIS - 100 : 1_000;

    assertThat(Dispatch.decide(moment, call, new Told(state, words), now)).isEqualTo(verdict);
  }

  @ParameterizedTest
  @CsvSource({
    "false, false, 9000, SEEKING",
    "false, true, 9000, DOWN",
    "true, false, 3000, CATCHING_UP",
    "true, false, 3001, SERVING",
    "true, true, 9000, SERVING"
  })
  void stateFollowsFromTheLeaderAndItsAnswers(
      boolean hasLeader, boolean hasStalled, long millisSinceResumed, RouteState state) {
    assertThat(RouteState.of(hasLeader, hasStalled, millisSinceResumed)).isEqualTo(state);
  }

  private record Told(RouteState given, String words) implements Dispatch.Facts {
    @Override
    public RouteState state(long now) {
      return given;
    }

    @Override
    public boolean hasCreditFor(PendingCall call) {
      return !words.contains("no credit");
    }

    @Override
    public boolean isHeldByLink(PendingCall call) {
      return words.contains("congested");
    }

    @Override
    public boolean isCrowded() {
      return !words.contains("few waiting");
    }

    @Override
    public long millisSinceServed(long now) {
      return words.contains("silent") ? 1_000 : 0;
    }

    @Override
    public long millisSinceResumed(long now) {
      return given == RouteState.CATCHING_UP ? 100 : 60_000;
    }
  }

  private static final class Abandoned extends TenantCall {
    Abandoned() {
      super(1, 0, 0);
    }

    @Override
    public boolean isAbandoned() {
      return true;
    }

    @Override
    public void replied(Decoder reply) {}

    @Override
    public void refused(Refusal refusal, boolean inDoubt) {}
  }
}
