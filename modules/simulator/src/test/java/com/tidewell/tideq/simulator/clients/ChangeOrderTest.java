package com.tidewell.tideq.simulator.clients;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.tidewell.tideq.api.Part;
import com.tidewell.tideq.api.Receipt;
import com.tidewell.tideq.api.Reply.Verdict;
import com.tidewell.tideq.api.retry.AttemptStamp;
import com.tidewell.tideq.harness.history.Event;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ChangeOrderTest {
  private final ChangeOrder order = new ChangeOrder();
  private long nowNanos;

  /** All are deliveries of one publish. */
  private static Job job(int queue, long claim) {
    var declared = new Event.Queue(queue, "queue" + queue, false, -1, 0);
    return new Job(new TestQueue(declared, new Part(0, queue)), 1, new Receipt(1, claim));
  }

  private void make(Job job, int call) {
    var attempt = order.begin(job, 1, AttemptStamp.of(call, 1), nowNanos);
    order.end(attempt, Verdict.OK, nowNanos, nowNanos + 1);
    nowNanos += 2;
  }

  private void repeatAfterAChangeOf(Job other) {
    int call = order.newCall();
    make(job(1, 1), call);
    make(other, order.newCall());
    make(job(1, 1), call);
  }

  @Test
  void repeatMustNotUndoALaterChangeOfItsMessage() {
    assertThatThrownBy(() -> repeatAfterAChangeOf(job(1, 1))).hasMessageContaining("overtaken");
  }

  @Test
  void repeatMustNotUndoAChangeOfItsMessagesNextLease() {
    assertThatThrownBy(() -> repeatAfterAChangeOf(job(1, 2))).hasMessageContaining("overtaken");
  }

  @Test
  void changeOfAnotherSubscribersCopyOvertakesNothing() {
    assertThatCode(() -> repeatAfterAChangeOf(job(2, 2))).doesNotThrowAnyException();
  }

  @Test
  void changeWithNoIdMayBeRefusedIfItReturnsAReleasedMessageToAnEarlierTimeout() {
    assertThatCode(() -> refuseWithNoIdAfter(4, 0, 4)).doesNotThrowAnyException();
  }

  @ParameterizedTest
  @CsvSource({"4, 0, 3", "4, 1, 4", "0, 1, 1", "4, 0, 0"})
  void changeWithNoIdThatUndoesNothingOrIsNewMustBeMade(int first, int second, int refused) {
    assertThatThrownBy(() -> refuseWithNoIdAfter(first, second, refused))
        .hasMessageContaining("nothing overtook");
  }

  @ParameterizedTest
  @CsvSource({"0, LAPSED, true", "0, OK, false", "1, LAPSED, false"})
  void loneRepeatIsOvertakenOnlyIfItsReleaseHadLapsed(int seconds, Verdict first, boolean passes) {
    long stamp = AttemptStamp.of(order.newCall(), 1);
    order.end(order.begin(job(1, 1), seconds, stamp, 0), first, 0, 1);
    var repeat = order.begin(job(1, 1), seconds, stamp, 2);

    var failure = catchThrowable(() -> order.end(repeat, Verdict.OVERTAKEN, 2, 3));

    assertThat(failure == null).isEqualTo(passes);
  }

  /** The three are a minute apart. */
  private void refuseWithNoIdAfter(int... seconds) {
    for (int i = 0; i < seconds.length; i++) {
      nowNanos += TimeUnit.MINUTES.toNanos(1);
      var attempt =
          order.begin(job(1, 1), seconds[i], AttemptStamp.anonymous(order.newCall()), nowNanos);
      order.end(attempt, i < 2 ? Verdict.OK : Verdict.OVERTAKEN, nowNanos, nowNanos + 1);
    }
  }
}
