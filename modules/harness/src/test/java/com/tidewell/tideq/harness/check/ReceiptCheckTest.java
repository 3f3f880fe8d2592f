package com.tidewell.tideq.harness.check;

import static com.tidewell.tideq.harness.check.Story.inDoubt;
import static com.tidewell.tideq.harness.check.Story.ok;
import static com.tidewell.tideq.harness.check.Story.refused;
import static com.tidewell.tideq.harness.check.Story.unknown;
import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.harness.history.Event;
import org.junit.jupiter.api.Test;

class ReceiptCheckTest {
  private final Story story = new Story().send(ok(0, 1), 1).receive(ok(2, 3), 1, 1);

  @Test
  void aDeliveryThatWasHandedBackVoidsAReceiptFromThenOn() {
    story.delete(refused(20, 21), 1, 1).receive(ok(30, 31), 1, 2);

    assertThat(story.handBack(ok(1, 1.5)).handBack(ok(22, 23)).broken())
        .containsOnly(Promise.VALID_RECEIPT_ACCEPTED);
    assertThat(story.handBack(ok(18, 19)).broken()).isEmpty();
  }

  @Test
  void twoDeliveriesWithOneReceiveCountAreTwoOwners() {
    story.receive(ok(20, 21), new Event.Delivery(1, 1, 1, 999, 1));

    assertThat(story.broken()).containsOnly(Promise.ONE_RECEIPT);
  }

  @Test
  void receiveCountMayNotGoBack() {
    story.receive(ok(20, 21), 1, 3).receive(ok(40, 41), 1, 2);

    assertThat(story.broken()).containsOnly(Promise.ONE_RECEIPT);
  }

  @Test
  void receiveCountMaySkipADeliveryWhoseReplyWasLost() {
    story.receive(unknown(12, 13)).delete(refused(14, 15), 1, 1).receive(ok(30, 31), 1, 3);

    assertThat(story.broken()).isEmpty();
  }

  @Test
  void redeliveryWithinTheTimeoutIsCaught() {
    story.receive(ok(10, 11), 1, 2);

    assertThat(story.broken()).containsOnly(Promise.NO_EARLY_REDELIVERY);
  }

  @Test
  void timeoutRunsFromTheStartOfTheReceiveToTheEndOfTheNext() {
    story.receive(ok(4, 12), 1, 2);

    assertThat(story.broken()).isEmpty();
  }

  @Test
  void extensionMustBeHonoured() {
    story.change(ok(5, 6), 1, 1, 30).receive(ok(20, 21), 1, 2);

    assertThat(story.broken()).containsOnly(Promise.NO_EARLY_REDELIVERY);
  }

  @Test
  void unansweredExtensionNeedNotBeHonoured() {
    story.change(unknown(5, 6), 1, 1, 30).receive(ok(20, 21), 1, 2);

    assertThat(story.broken()).isEmpty();
  }

  @Test
  void unansweredReleaseMayOvertakeALaterExtension() {
    story.change(unknown(4, 5), 1, 1, 0).change(ok(6, 7), 1, 1, 30).receive(ok(8, 9), 1, 2);

    assertThat(story.broken()).isEmpty();
  }

  @Test
  void refusedReleaseMayNotHaveTakenEffect() {
    story.change(refused(4, 9), 1, 1, 0).receive(ok(5, 6), 1, 2);

    assertThat(story.broken()).contains(Promise.REFUSAL_DID_NOTHING);
  }

  @Test
  void releaseMayTakeEffectAndThenBeLeftInDoubt() {
    story.change(inDoubt(4, 9), 1, 1, 0).receive(ok(5, 6), 1, 2);

    assertThat(story.broken()).isEmpty();
  }

  @Test
  void refusedReleaseMayNotFreeTheNextOwnersMessage() {
    story.receive(ok(20, 21), 1, 2).change(refused(22, 23), 1, 1, 0).receive(ok(24, 25), 1, 3);

    assertThat(story.broken()).containsOnly(Promise.NO_EARLY_REDELIVERY);
  }

  @Test
  void releaseInDoubtDoesNotExcuseItselfIfTheReceiptStillWorks() {
    story.change(inDoubt(4, 5), 1, 1, 0).delete(ok(6, 7), 1, 1);

    assertThat(story.broken()).containsOnly(Promise.VALID_RECEIPT_ACCEPTED);
  }

  @Test
  void deleteRefusedDuringAPurgeDoesNotExcuseOneAcceptedAfterIt() {
    story.delete(refused(4, 11), 1, 1).purge(ok(8, 9)).delete(ok(20, 21), 1, 1);

    assertThat(story.broken()).containsOnly(Promise.STALE_RECEIPT_REFUSED);
  }

  @Test
  void refusedDeleteMayNotHaveWon() {
    story.delete(refused(4, 11), 1, 1).count(ok(5, 6), 0, 0).purge(ok(8, 9));

    assertThat(story.broken()).containsOnly(Promise.EXACT_COUNTS);
  }

  @Test
  void deleteMayWinAndThenBeLeftInDoubtAfterAPurge() {
    story.delete(inDoubt(4, 11), 1, 1).count(ok(5, 6), 0, 0).purge(ok(8, 9));

    assertThat(story.broken()).isEmpty();
  }

  @Test
  void answeredReleaseMayNotOvertakeALaterExtension() {
    story.change(ok(4, 5), 1, 1, 0).change(ok(6, 7), 1, 1, 30).receive(ok(8, 9), 1, 2);

    assertThat(story.broken()).containsOnly(Promise.NO_EARLY_REDELIVERY);
  }

  @Test
  void deleteWithASupersededReceiptIsCaught() {
    story.receive(ok(20, 21), 1, 2).delete(ok(22, 23), 1, 1);

    assertThat(story.broken()).containsOnly(Promise.STALE_RECEIPT_REFUSED);
  }

  @Test
  void deleteAndRedeliveryMayNotBothWinARace() {
    story.receive(ok(12, 14), 1, 2).delete(ok(12, 14), 1, 1);

    assertThat(story.broken()).containsOnly(Promise.STALE_RECEIPT_REFUSED);
  }

  @Test
  void changeWithASupersededReceiptIsCaught() {
    story.receive(ok(20, 21), 1, 2).change(ok(22, 23), 1, 1, 0);

    assertThat(story.broken())
        .containsOnly(Promise.STALE_RECEIPT_REFUSED, Promise.NO_EARLY_REDELIVERY);
  }

  @Test
  void changeAfterTheDeleteIsCaught() {
    story.delete(ok(4, 5), 1, 1).change(ok(6, 7), 1, 1, 30);

    assertThat(story.broken()).containsOnly(Promise.STALE_RECEIPT_REFUSED);
  }

  @Test
  void purgeVoidsTheReceipt() {
    story.purge(ok(4, 5)).delete(ok(6, 7), 1, 1);

    assertThat(story.broken()).containsOnly(Promise.STALE_RECEIPT_REFUSED);
  }

  @Test
  void deleteThatMayHaveWonCanBeRepeatedAfterAPurge() {
    story.delete(unknown(3, 4), 1, 1).purge(ok(4, 5)).delete(ok(6, 7), 1, 1);

    assertThat(story.broken()).isEmpty();
  }

  @Test
  void receiptThatNoReceiveGaveIsCaught() {
    story.delete(ok(4, 5), 1, 7);

    assertThat(story.broken()).containsOnly(Promise.STALE_RECEIPT_REFUSED);
  }

  @Test
  void refusalWithinTheTimeoutIsCaught() {
    story.delete(refused(4, 5), 1, 1);

    assertThat(story.broken()).containsOnly(Promise.VALID_RECEIPT_ACCEPTED);
  }

  @Test
  void receiptOutlivesItsTimeoutUntilTheNextDelivery() {
    story.change(refused(15, 16), 1, 1, 30).receive(ok(20, 21), 1, 2);

    assertThat(story.broken()).containsOnly(Promise.VALID_RECEIPT_ACCEPTED);
  }

  @Test
  void fifoReceiptEndsWithItsTimeout() {
    story
        .with(new Event.Queue(0, "a.fifo", true, Event.Queue.NONE, 0))
        .delete(refused(15, 16), 1, 1)
        .receive(ok(20, 21), 1, 2);

    assertThat(story.broken()).isEmpty();
  }

  @Test
  void winningDeleteMustBeRepeatable() {
    story.delete(ok(4, 5), 1, 1).delete(refused(60, 61), 1, 1);

    assertThat(story.broken()).containsOnly(Promise.VALID_RECEIPT_ACCEPTED);
  }

  @Test
  void winnerMayBeForgottenAfterFiveMinutes() {
    story.delete(ok(4, 5), 1, 1).delete(refused(400, 401), 1, 1);

    assertThat(story.broken()).isEmpty();
  }
}
