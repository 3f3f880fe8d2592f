package com.tidewell.tideq.cluster.routing;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.tidewell.tideq.cluster.routing.FlowControl.LineStats;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A call's name begins with its tenant's digit. */
class LineTest {
  private final FlowControl flow = new FlowControl(1 << 20, 1 << 20);
  private final Line<String> line = flow.newLine(LineName.TURN);

  @Test
  void tenantsTakeTurnsAndANewcomerGoesFirst() {
    for (var call : List.of("1a", "1b", "1c", "2a", "2b")) send(call, 1, 0);
    assertThat(take(2)).containsExactly("1a", "2a");
    send("3a", 1, 0);

    assertThat(take(9)).containsExactly("3a", "1b", "2b", "1c");
  }

  @Test
  void aLargeCallCostsItsTenantSeveralTurns() {
    for (var call : List.of("1a", "1b")) send(call, 3, 0);
    for (var call : List.of("2a", "2b", "2c", "2d")) send(call, 1, 0);

    assertThat(take(9)).containsExactly("1a", "2a", "2b", "2c", "1b", "2d");
  }

  @Test
  void itTellsItsOldCallsItsDepthAndTheTimeWaited() {
    var first = send("1a", 1, 100);
    send("1b", 1, 900);
    send("2a", 1, 200);
    assertThat(line.oldest(place -> place.sinceMillis < 500)).containsExactly("1a", "2a");
    line.remove(first, 1_100);

    assertThat(flow.stats().line(LineName.TURN))
        .isEqualTo(new LineStats(LineName.TURN, 2, 3, 1_000, 0));
  }

  @CanIgnoreReturnValue
  private Chain.Place<String> send(String call, int weight, long nowMillis) {
    var place = new Chain.Place<>(call);
    line.add(
        place, call.charAt(0) - '0', weight, /* isSend= */ true, /* isPoll= */ false, nowMillis);
    return place;
  }

  private List<String> take(int most) {
    var taken = new ArrayList<String>();
    for (String call; taken.size() < most && (call = line.peek()) != null; line.take(0))
      taken.add(call);
    return taken;
  }
}
