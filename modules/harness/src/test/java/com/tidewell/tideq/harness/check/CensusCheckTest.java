package com.tidewell.tideq.harness.check;

import static com.tidewell.tideq.harness.check.Story.ok;
import static com.tidewell.tideq.harness.check.Story.page;
import static com.tidewell.tideq.harness.check.Story.unknown;
import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.harness.history.Call;
import com.tidewell.tideq.harness.history.Event;
import com.tidewell.tideq.harness.history.Fingerprint;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CensusCheckTest {
  private final Story story = new Story().send(ok(0, 1), 1).send(ok(0, 1), 2);

  @Test
  void countMayNotMissAnAcknowledgedSend() {
    story.count(ok(2, 3), 1, 0);

    assertThat(story.broken()).containsOnly(Promise.EXACT_COUNTS);
  }

  @Test
  void countMayNotIncludeADeletedMessage() {
    story.receive(ok(2, 3), 1, 1).delete(ok(4, 5), 1, 1).count(ok(6, 7), 1, 1);

    assertThat(story.broken()).containsOnly(Promise.EXACT_COUNTS);
  }

  @Test
  void countMayNotIncludePurgedMessages() {
    story.purge(ok(2, 3)).count(ok(4, 5), 1, 0);

    assertThat(story.broken()).containsOnly(Promise.EXACT_COUNTS);
  }

  @Test
  void resendsCountOnce() {
    story.send(unknown(2, 3), 3).send(unknown(4, 5), 3).count(ok(6, 7), 4, 0);

    assertThat(story.broken()).containsOnly(Promise.EXACT_COUNTS);
  }

  @Test
  void countMayTakeEitherViewOfCallsThatOverlapIt() {
    story
        .receive(ok(2, 3), 1, 1)
        .delete(ok(4, 6), 1, 1)
        .send(ok(4, 6), 3)
        .count(ok(5, 7), 1, 0)
        .count(ok(5, 7), 2, 1);

    assertThat(story.broken()).isEmpty();
  }

  @Test
  void hiddenMessageMayNotCountAsVisible() {
    story.receive(ok(2, 3), 1, 1).count(ok(4, 5), 2, 0);

    assertThat(story.broken()).containsOnly(Promise.EXACT_COUNTS);
  }

  @Test
  void delayedMessageMayNotCountAsVisible() {
    story.with(new Event.Send(ok(0, 1), 3, 3, 0, 9000, 3)).count(ok(4, 5), 3, 0);

    assertThat(story.broken()).containsOnly(Promise.EXACT_COUNTS);
  }

  @Test
  void listingMayNotSkipALiveMessage() {
    story.list(page(ok(2, 3), 1));

    assertThat(story.broken()).containsOnly(Promise.EXACT_LISTINGS);
  }

  @Test
  void listingMayNotRepeatAcrossPages() {
    story.list(page(ok(2, 3), 1, 2), page(ok(4, 5), 1));

    assertThat(story.broken()).containsOnly(Promise.EXACT_LISTINGS);
  }

  @Test
  void listingMaySkipWhatCameOrWentDuringIt() {
    story
        .receive(ok(2, 3), 2, 1)
        .send(ok(5, 6), 3)
        .delete(ok(5, 6), 2, 1)
        .list(page(ok(4, 5), 1), page(ok(7, 8)));

    assertThat(story.broken()).isEmpty();
  }

  @Test
  void laterPageMayNotShowWhatWasDeletedBeforeIt() {
    story.receive(ok(2, 3), 2, 1).delete(ok(5, 6), 2, 1).list(page(ok(4, 5), 1), page(ok(7, 8), 2));

    assertThat(story.broken()).containsOnly(Promise.GONE_STAYS_GONE);
  }

  @Test
  void abandonedListingNeedNotBeWhole() {
    story.with(new Event.Listing(0, List.of(page(ok(2, 3), 1)), false));

    assertThat(story.broken()).isEmpty();
  }

  @Test
  void strangeIdInAListingIsInvented() {
    story.list(page(ok(2, 3), 1, 2, 9));

    assertThat(story.broken()).containsOnly(Promise.NOTHING_INVENTED);
  }

  @Test
  void strangeIdMayBelongToAnUnansweredSend() {
    story.send(unknown(0, 1), 9).list(page(ok(2, 3), 1, 2, 9));

    assertThat(story.broken()).isEmpty();
  }

  @Test
  void messageThatIsKnownToBeStoredIsListedUnderAStrangeId() {
    storeWithNoId(8).list(page(ok(2, 3), 1, 2, 8));

    assertThat(story.broken()).isEmpty();
  }

  @Test
  void listingMayNotSkipSuchAMessage() {
    storeWithNoId(8);
    storeWithNoId(9).list(page(ok(2, 3), 1, 2, 9));

    assertThat(story.broken()).containsOnly(Promise.EXACT_LISTINGS);
  }

  @Test
  void strangeIdDoesNotStandInForAKnownOne() {
    storeWithNoId(8).send(unknown(0, 1), 9).list(page(ok(2, 3), 1, 8, 9));

    assertThat(story.broken()).containsOnly(Promise.EXACT_LISTINGS);
  }

  @Test
  void anIdThatWasListedBeforeASendDoesNotStandInForIt() {
    story.send(unknown(0, 1), 9).list(page(ok(2, 3), 1, 2, 9));
    story.with(new Event.Send(ok(4, 5), 8, 8, 0, 0, Fingerprint.NONE));
    story.list(page(ok(6, 7), 1, 2, 9));
    assertThat(story.broken()).containsOnly(Promise.EXACT_LISTINGS);
  }

  @Test
  void norDoTwoIdsInTurn() {
    storeWithNoId(8).send(unknown(0, 1), 9).list(page(ok(2, 3), 1, 2, 8));
    story.list(page(ok(4, 5), 1, 2, 9));
    assertThat(story.broken()).containsOnly(Promise.EXACT_LISTINGS);
  }

  @Test
  void oneIdDoesNotStandInForTwoMessages() {
    story.send(unknown(0, 1), 7).list(page(ok(2, 3), 1, 2, 7));
    storeWithNoId(ok(4, 5), 8);
    storeWithNoId(ok(4, 5), 9).list(page(ok(6, 7), 1, 2, 7, 8));

    assertThat(story.broken()).containsOnly(Promise.EXACT_LISTINGS);
  }

  @ParameterizedTest
  @CsvSource({"8, 9", "9, 8"})
  void messageThatTwoIdsFitLeavesTheOneThatAnotherNeeds(long early, long late) {
    storeWithNoId(ok(0, 4), early);
    story.list(page(ok(2, 3), 1, 2, early));
    storeWithNoId(ok(4, 5), late).list(page(ok(6, 7), 1, 2, 8, 9));

    assertThat(story.broken()).isEmpty();
  }

  private Story storeWithNoId(long key) {
    return storeWithNoId(ok(0, 1), key);
  }

  /** A refusal can say that a send is stored, and not give its ID. */
  private Story storeWithNoId(Call call, long key) {
    return story.with(new Event.Send(call, key, key, 0, 0, Fingerprint.NONE));
  }
}
