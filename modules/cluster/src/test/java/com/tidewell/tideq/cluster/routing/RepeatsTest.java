package com.tidewell.tideq.cluster.routing;

import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.api.Call;
import com.tidewell.tideq.api.Request;
import com.tidewell.tideq.api.ShardTime;
import com.tidewell.tideq.cluster.catalog.KeyUse;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class RepeatsTest {
  private static final Call<?> RECEIVE = new Call.Receive(1, 30, 0, 7, false);
  private static final Call<?> CHANGE = new Call.ChangeVisibility(List.of());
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

  private void repeatReceives() {
    for (long id = 0; id < FLOOD; id++) assertThat(isOvertaken(id, 2, RECEIVE)).isFalse();
  }

  private boolean isOvertaken(long id, int attempt, Call<?> call) {
    var request = new Request(1, 1, new ShardTime(0, 0), call);
    return repeats.isOvertaken(
        new ToShard.Ask(new Caller(1, 0, 0), id, attempt, 1, KeyUse.NONE, request), 0);
  }
}
