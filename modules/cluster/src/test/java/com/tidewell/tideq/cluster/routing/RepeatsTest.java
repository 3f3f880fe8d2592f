package com.tidewell.tideq.cluster.routing;

import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.api.CallKind;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class RepeatsTest {
  private static final CallKind RECEIVE = CallKind.RECEIVE;
  private static final CallKind CHANGE = CallKind.CHANGE_VISIBILITY;
  private static final int FLOOD = 100_000;

  private final Repeats repeats = new Repeats();

  @Test
  void aFloodOfRepeatedReceivesIsRememberedOnlyInPart() {
    repeatReceives();

    long remembered = LongStream.range(0, FLOOD).filter(id -> isOvertaken(id, 1, RECEIVE)).count();

    assertThat(remembered).isEqualTo(Repeats.MOST_FOR_RECEIVES);
  }

  @Test
  void aFloodOfRepeatedReceivesCrowdsOutNoVisibilityChange() {
    assertThat(isOvertaken(-1, 2, CHANGE)).isFalse();
    repeatReceives();
    assertThat(isOvertaken(-2, 2, CHANGE)).isFalse();

    assertThat(isOvertaken(-1, 1, CHANGE)).isTrue();
    assertThat(isOvertaken(-2, 1, CHANGE)).isTrue();
  }

  @Test
  void aFloodOfRepeatedChangesIsRefusedUntilItsNotesHaveExpired() {
    for (long id = 0; id < Repeats.MOST; id++) assertThat(isOvertaken(id, 2, CHANGE)).isFalse();

    assertThat(repeats.isTooMany(attempt(-1, 2), CHANGE, 0)).isTrue();
    assertThat(repeats.isTooMany(attempt(-1, 1), CHANGE, 0)).isFalse();
    assertThat(repeats.isTooMany(attempt(0, 3), CHANGE, 0)).isFalse();
    assertThat(repeats.isTooMany(attempt(-1, 2), CHANGE, 61_000)).isFalse();
  }

  private void repeatReceives() {
    for (long id = 0; id < FLOOD; id++) assertThat(isOvertaken(id, 2, RECEIVE)).isFalse();
  }

  private boolean isOvertaken(long id, int number, CallKind kind) {
    return repeats.isOvertaken(attempt(id, number), kind, 0);
  }

  private static Attempt attempt(long id, int number) {
    var attempt = new Attempt();
    attempt.id = id;
    attempt.number = number;
    return attempt;
  }
}
