package com.tidewell.tideq.stream;

import static com.tidewell.tideq.stream.SimulatedStream.message;
import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.raft.Replica;
import com.tidewell.tideq.stream.Inbox.Channel;
import com.tidewell.tideq.stream.Inbox.Span;
import com.tidewell.tideq.stream.StreamOutcome.Done;
import com.tidewell.tideq.stream.StreamOutcome.Refused;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class InboxTest {
  private static final long DEAD = 7;
  private static final Channel ORDERS = new Channel(3, 40, DEAD);
  private static final Done FORGOTTEN = new Done(0, true);

  private final SimulatedStream cluster = new SimulatedStream(1);

  @Test
  void eachNumberIsTakenOnceInAnyOrderAndThroughARestart() {
    assertThat(append(ORDERS, 0, 9, 2)).containsExactly(new Done(1, false), new Done(2, false));
    cluster.nodes.ids().forEach(cluster.nodes::powerCut);
    cluster.nodes.ids().forEach(cluster.nodes::restart);

    assertThat(append(ORDERS, 0, 2, 5, 9))
        .containsExactly(new Done(2, true), new Done(3, false), new Done(1, true));
  }

  @Test
  void arrivalsAreListedUntilTheyAreClearedAlsoOnAReplicaThatGotASnapshot() {
    var _ = append(ORDERS, 0, 1);
    clearUnnoted(0);
    int absent = cluster.follower();
    cluster.nodes.crash(absent);
    var _ = append(ORDERS, 0, 9, 2, 1, 5);
    clearUnnoted(cluster.on(cluster.leader()).inbox().unnotedAfter(0).getFirst().index());
    cluster.appendAll(DEAD + 1, 1, 2_000);
    cluster.simulation.runFor(120_000);

    cluster.nodes.restart(absent);

    for (int node : cluster.nodes.ids()) {
      cluster.catchUp(node);
      assertThat(cluster.on(node).inbox().unnotedAfter(0))
          .map(arrival -> List.of(arrival.number(), arrival.sequence()))
          .containsExactly(List.of(2L, 3L), List.of(5L, 4L));
    }
  }

  private void clearUnnoted(long throughIndex) {
    cluster.<StreamOutcome>call(
        cluster.leader(), (stream, done) -> stream.inbox().clearUnnoted(throughIndex, done));
  }

  @Test
  void sealedSubjectStillKnowsWhatItHasTaken() {
    var _ = append(ORDERS, 0, 2);
    var _ =
        cluster.<StreamOutcome>call(cluster.leader(), (stream, done) -> stream.seal(DEAD, done));

    assertThat(append(ORDERS, 0, 1, 2)).containsExactly(Refused.SEALED, new Done(1, true));
  }

  @Test
  void forgottenNumberStaysTakenInItsOwnChannelAlone() {
    var sameSubjectElsewhere = new Channel(4, 40, DEAD);
    var _ = append(ORDERS, 0, 1, 2, 3);
    var _ = append(sameSubjectElsewhere, 0, 1);

    forget(0, 1, 2);

    assertThat(cluster.on(cluster.leader()).inbox().rowsAfter(Channel.FIRST, 0, 10))
        .map(row -> List.of(row.channel(), row.number()))
        .containsExactly(List.of(ORDERS, 3L), List.of(sameSubjectElsewhere, 1L));
    assertThat(append(ORDERS, 0, 2)).containsExactly(FORGOTTEN);
    assertThat(append(sameSubjectElsewhere, 0, 2)).containsExactly(new Done(5, false));
  }

  @Test
  void senderWhoseNumbersFellInALossHasNothingDiscarded() {
    var _ = append(ORDERS, 0, 900);
    forget(0, 900, 900);

    assertThat(append(ORDERS, 1, 5)).containsExactly(new Done(2, false));
    forget(1, 5, 5);
    forget(0, 900, 900);

    assertThat(append(ORDERS, 1, 5, 6)).containsExactly(FORGOTTEN, new Done(3, false));
  }

  @Test
  void numberInOrderIsTakenOnceInEachSpanThroughARestart() {
    var _ = appendInOrder(new Span(100, true), 1, 2);
    var _ = appendInOrder(new Span(200, false), 3, 4, 5);
    cluster.nodes.ids().forEach(cluster.nodes::powerCut);
    cluster.nodes.ids().forEach(cluster.nodes::restart);

    assertThat(appendInOrder(new Span(100, true), 2, 3, 4, 4))
        .containsExactly(FORGOTTEN, new Done(6, false), new Done(7, false), FORGOTTEN);
    assertThat(appendInOrder(new Span(200, false), 5)).containsExactly(FORGOTTEN);
  }

  @Test
  void spansBeforeAnAgreedOneShareOneFloor() {
    var _ = appendInOrder(new Span(100, false), 1);
    var _ = appendInOrder(new Span(200, false), 2);
    var _ = appendInOrder(new Span(300, true), 3);

    assertThat(appendInOrder(new Span(100, false), 1, 2)).containsExactly(FORGOTTEN, FORGOTTEN);
  }

  @Test
  void numberInOrderIsTakenOnceWithOrWithoutItsSpan() {
    var _ = appendInOrder(null, 1);

    assertThat(appendInOrder(new Span(100, true), 1, 2))
        .containsExactly(FORGOTTEN, new Done(2, false));
    assertThat(appendInOrder(null, 2, 3)).containsExactly(FORGOTTEN, new Done(3, false));
    assertThat(appendInOrder(new Span(100, true), 2, 3)).containsExactly(FORGOTTEN, FORGOTTEN);
  }

  private List<StreamOutcome> appendInOrder(@Nullable Span span, long... numbers) {
    var memo = span == null ? Bytes.EMPTY : span.toMemo();
    var messages =
        Arrays.stream(numbers)
            .mapToObj(n -> new Stream.Numbered(n, message(n).draft(), memo))
            .toList();
    return cluster.call(
        cluster.leader(),
        (stream, done) ->
            stream.inbox().appendInOrder(ORDERS, messages, Replica.NO_DEADLINE, done));
  }

  private List<StreamOutcome> append(Channel channel, long losses, long... numbers) {
    var messages =
        Arrays.stream(numbers).mapToObj(n -> new Stream.Numbered(n, message(n).draft())).toList();
    return cluster.call(
        cluster.leader(),
        (stream, done) ->
            stream
                .inbox()
                .append(channel, losses, Inbox.ANY_FENCES, messages, Replica.NO_DEADLINE, done));
  }

  private void forget(long losses, long first, long last) {
    var _ =
        cluster.<StreamOutcome>call(
            cluster.leader(),
            (stream, done) -> stream.inbox().forget(ORDERS, losses, first, last, done));
  }
}
