package com.tidewell.tideq.harness.check;

import static com.tidewell.tideq.harness.check.Story.inQueue;
import static com.tidewell.tideq.harness.check.Story.ok;
import static com.tidewell.tideq.harness.check.Story.page;
import static com.tidewell.tideq.harness.check.Story.refused;
import static com.tidewell.tideq.harness.check.Story.unknown;
import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.harness.history.Event;
import org.junit.jupiter.api.Test;

class MessageCheckTest {
  private final Story story = new Story();

  @Test
  void acknowledgedSendMissingFromTheDrainIsLost() {
    story.send(ok(0, 1), 1).drained();

    assertThat(story.broken()).containsOnly(Promise.NOTHING_LOST);
  }

  @Test
  void unansweredSendMayVanishOrSurfaceMuchLater() {
    story
        .send(unknown(0, 1), 1)
        .send(unknown(0, 1), 2)
        .count(ok(50, 51), 0, 0)
        .receive(ok(90, 91), 2, 1)
        .delete(ok(92, 93), 2, 1)
        .drained();

    assertThat(story.broken()).isEmpty();
  }

  @Test
  void unansweredSendOnceSeenMayNotVanish() {
    story.send(unknown(0, 1), 1).receive(ok(2, 3), 1, 1).drained();

    assertThat(story.broken()).containsOnly(Promise.NOTHING_LOST);
  }

  @Test
  void unansweredDeleteExcusesAMissingMessage() {
    story.send(ok(0, 1), 1).receive(ok(2, 3), 1, 1).delete(unknown(4, 5), 1, 1).drained();

    assertThat(story.broken()).isEmpty();
  }

  @Test
  void unansweredDeleteExcusesNothingOnceTheMessageIsDeliveredAgain() {
    story
        .send(ok(0, 1), 1)
        .receive(ok(2, 3), 1, 1)
        .delete(unknown(4, 5), 1, 1)
        .receive(ok(20, 21), 1, 2)
        .drained();

    assertThat(story.broken()).containsOnly(Promise.NOTHING_LOST);
  }

  @Test
  void unansweredDeleteExcusesNothingOnceItsRepeatIsRefused() {
    story
        .send(ok(0, 1), 1)
        .receive(ok(2, 3), 1, 1)
        .delete(unknown(4, 5), 1, 1)
        .delete(refused(20, 21), 1, 1)
        .drained();

    assertThat(story.broken()).containsOnly(Promise.NOTHING_LOST);
  }

  @Test
  void readMayNotMissALiveMessage() {
    story.send(ok(0, 1), 1).with(new Event.Read(ok(2, 3), 1, 0));

    assertThat(story.broken()).containsOnly(Promise.NOTHING_LOST);
  }

  @Test
  void resendWithANewIdIsADuplicate() {
    story.send(ok(0, 1), 1).with(new Event.Send(ok(290, 291), 1, 1, 0, 0, 7));

    assertThat(story.broken()).containsOnly(Promise.ONE_ID_PER_SEND);
  }

  @Test
  void resendAfterTheWindowMayBeASecondMessage() {
    story
        .send(ok(0, 1), 1)
        .with(new Event.Send(ok(320, 321), 1, 1, 0, 0, 7))
        .count(ok(322, 323), 2, 0);

    assertThat(story.broken()).isEmpty();
  }

  @Test
  void twoSendsMayNotShareAnId() {
    story.send(ok(0, 1), 1).with(new Event.Send(ok(2, 3), 2, 2, 0, 0, 1));

    assertThat(story.broken()).containsOnly(Promise.ONE_ID_PER_SEND);
  }

  @Test
  void changedBodyIsCaught() {
    story.send(ok(0, 1), 1).receive(ok(2, 3), new Event.Delivery(1, 9, 1, 101, 1));

    assertThat(story.broken()).containsOnly(Promise.BODY_UNCHANGED);
  }

  @Test
  void messageFromAnotherQueueIsInvented() {
    story.send(inQueue(1, ok(0, 1)), 1).receive(ok(2, 3), 1, 1);

    assertThat(story.broken()).containsOnly(Promise.NOTHING_INVENTED);
  }

  @Test
  void refusedSendMayNotSurface() {
    story.send(refused(0, 1), 1).receive(ok(2, 3), 1, 1);

    assertThat(story.broken()).containsOnly(Promise.REFUSAL_DID_NOTHING);
  }

  @Test
  void deliveryMayEndBeforeItsSendIsAcknowledged() {
    story.send(ok(1, 5), 1).receive(ok(0, 2), 1, 1).delete(ok(2, 3), 1, 1).drained();

    assertThat(story.broken()).isEmpty();
  }

  @Test
  void readAfterAnAcknowledgedDeleteIsStale() {
    story
        .send(ok(0, 1), 1)
        .receive(ok(2, 3), 1, 1)
        .delete(ok(4, 5), 1, 1)
        .with(new Event.Read(ok(6, 7), 1, 1));

    assertThat(story.broken()).containsOnly(Promise.GONE_STAYS_GONE);
  }

  @Test
  void deliveryAfterAnAcknowledgedDeleteIsCaught() {
    story
        .send(ok(0, 1), 1)
        .receive(ok(2, 3), 1, 1)
        .delete(ok(4, 5), 1, 1)
        .receive(ok(20, 21), 1, 2);

    assertThat(story.broken()).containsOnly(Promise.GONE_STAYS_GONE);
  }

  @Test
  void resendMayNotBringAPurgedMessageBack() {
    story.send(ok(0, 1), 1).purge(ok(2, 3)).send(ok(4, 5), 1).receive(ok(6, 7), 1, 1);

    assertThat(story.broken()).containsOnly(Promise.GONE_STAYS_GONE);
  }

  @Test
  void sendsThatOverlapAPurgeMayGoEitherWay() {
    story
        .send(ok(0, 3), 1)
        .send(ok(0, 3), 2)
        .purge(ok(2, 4))
        .receive(ok(5, 6), 1, 1)
        .delete(ok(7, 8), 1, 1)
        .drained();

    assertThat(story.broken()).isEmpty();
  }

  @Test
  void purgeMayNotTakeALaterSend() {
    story.purge(ok(0, 1)).send(ok(2, 3), 1).drained();

    assertThat(story.broken()).containsOnly(Promise.NOTHING_LOST);
  }

  @Test
  void purgeMayNotTakeANeighboursMessage() {
    story.send(ok(0, 1), 1).purge(inQueue(1, ok(2, 3))).drained();

    assertThat(story.broken()).containsOnly(Promise.NOTHING_LOST);
  }

  @Test
  void purgeThatSparedAMessageCannotExcuseItsLossLater() {
    story.send(ok(0, 3), 1).purge(ok(2, 4)).list(page(ok(5, 6), 1)).drained();

    assertThat(story.broken()).containsOnly(Promise.NOTHING_LOST);
  }

  @Test
  void unansweredPurgeMayTakeEffectMuchLater() {
    story.purge(unknown(0, 1)).send(ok(50, 51), 1).drained();

    assertThat(story.broken()).isEmpty();
  }

  @Test
  void deliveryDuringTheDelayIsCaught() {
    story.with(new Event.Send(ok(0, 1), 1, 1, 0, 5000, 1)).receive(ok(3, 4), 1, 1);

    assertThat(story.broken()).containsOnly(Promise.DELAY_HONOURED);
  }

  @Test
  void delayRunsFromTheFirstAttempt() {
    story
        .with(new Event.Send(unknown(0, 1), 1, 1, 0, 5000, 0))
        .with(new Event.Send(ok(4, 5), 1, 1, 0, 5000, 1))
        .receive(ok(5, 6), 1, 1);

    assertThat(story.broken()).isEmpty();
  }
}
