package com.tidewell.tideq.stream.retry;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.tidewell.tideq.base.AttemptTag;
import com.tidewell.tideq.raft.Replica;
import com.tidewell.tideq.stream.SimulatedStream;
import com.tidewell.tideq.stream.Stream;
import com.tidewell.tideq.stream.StreamOutcome;
import com.tidewell.tideq.stream.StreamOutcome.Done;
import com.tidewell.tideq.stream.StreamOutcome.Refused;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MarkRecordsTest {
  private static final long ORDERS = 7;
  private static final long NEXT_ORDERS = 8;
  private static final long FIRST = AttemptTag.first(17);
  private static final long SIGNATURE_MILLIS = 1_800_000;

  private final SimulatedStream cluster = new SimulatedStream(1);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anUnmarkedCopyMarksNothingForAsLongAsItsSignatureLasts(boolean doubtful) {
    assertThat(mark(ORDERS, 1, doubtful ? AttemptTag.doubtful(1, 1) : FIRST))
        .isEqualTo(new Done(0, false));
    cluster.simulation.runFor(SIGNATURE_MILLIS / 2);
    cluster.nodes.ids().forEach(cluster.nodes::powerCut);
    cluster.nodes.ids().forEach(cluster.nodes::restart);
    cluster.simulation.runFor(SIGNATURE_MILLIS / 2);

    long copy = doubtful ? AttemptTag.doubtful(1, 2) : FIRST;
    assertThat(mark(ORDERS, 1, copy)).isEqualTo(Refused.LOCKED_OUT);
    assertThat(mark(NEXT_ORDERS, 1, copy)).isEqualTo(Refused.LOCKED_OUT);

    cluster.simulation.runFor(400_000);
    assertThat(cluster.on(cluster.leader()).dedupBytes()).isZero();
  }

  @Test
  void aRetryInTimeGetsItsMarkAndAFirstAttemptOfAnotherSecondANewOne() {
    mark(ORDERS, 1, FIRST);
    cluster.appendAll(ORDERS, 1, 3);

    assertThat(mark(ORDERS, 1, AttemptTag.RETRY)).isEqualTo(new Done(0, true));
    assertThat(mark(ORDERS, 1, AttemptTag.first(18))).isEqualTo(new Done(3, false));
  }

  @Test
  void aFloodIsRefusedAndPushesOutNoRecord() {
    for (int id : cluster.nodes.ids()) {
      cluster.dedupLimitBytes.put(id, 400_000L);
      cluster.nodes.restart(id);
    }
    long calls = 0;
    while (mark(ORDERS, calls + 1, FIRST) instanceof Done) assertThat(++calls).isLessThan(100_000);
    assertThat(mark(NEXT_ORDERS, -1, FIRST)).as("a neighbour's").isEqualTo(new Done(0, false));

    cluster.simulation.runFor(SIGNATURE_MILLIS);

    assertThat(calls).as("more than format 6 kept").isGreaterThan(16_384);
    assertThat(mark(ORDERS, 1, FIRST)).isEqualTo(Refused.LOCKED_OUT);
    assertThat(mark(ORDERS, calls, FIRST)).isEqualTo(Refused.LOCKED_OUT);
  }

  @CanIgnoreReturnValue
  private StreamOutcome mark(long subject, long call, long tag) {
    var key = new Stream.Key(call, subject, tag);
    var byName = new Stream.Key(call, 0, tag);
    return cluster.call(
        cluster.leader(),
        (stream, done) ->
            stream.mark(subject, 1, key, byName, true, Long.MAX_VALUE, Replica.NO_DEADLINE, done));
  }
}
