package com.tidewell.tideq.stream;

import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.raft.Replica;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The first leader is down, and so lacks the start of the second's epoch. */
class SendTracesTest {
  private static final long SUBJECT = 7;
  private static final List<Integer> REPLICATED_TABLES = List.of(1, 2);

  private final SimulatedStream stream = new SimulatedStream(1);
  private int absent;

  @BeforeEach
  void loseTheLeader() {
    stream.appendAll(SUBJECT, 1, 10);
    absent = stream.leader();
    stream.nodes.crash(absent);
    stream.simulation.runFor(5_000);
    stream.appendAll(SUBJECT, 11, 200);
  }

  @Test
  void tracesGoWithTheirMessagesOnEveryReplica() {
    stream.release(SUBJECT, 1, 50);
    stream.release(SUBJECT, 53, 199);
    stream.nodes.restart(absent);
    for (int node : stream.nodes.ids()) {
      stream.catchUp(node);
      assertThat(traced(node, 1, 200)).containsExactly(51L, 52L, 200L);
      assertThat(keys(node, RowKind.TRACE)).hasSize(3);
    }

    stream.release(SUBJECT, 1, 200);

    for (int node : stream.nodes.ids()) {
      stream.catchUp(node);
      assertThat(keys(node, RowKind.TRACE)).isEmpty();
      assertThat(keys(node, RowKind.TRACED_SLOTS)).isEmpty();
    }
  }

  @Test
  void tracingStopsOnceEveryReplicaHasTheEpoch() {
    stream.nodes.restart(absent);
    stream.catchUp(absent);
    stream.simulation.runFor(5_000);

    stream.appendAll(SUBJECT, 201, 210);

    assertThat(traced(stream.leader(), 200, 210)).containsExactly(200L);
  }

  @Test
  void tracingStopsAfterOneWindow() {
    stream.simulation.runFor(Stream.DEDUP_WINDOW_MILLIS + 1_000);

    stream.appendAll(SUBJECT, 201, 210);

    assertThat(traced(stream.leader(), 200, 210)).containsExactly(200L);
  }

  @Test
  void leaderThatIsCutOffLogsNoMoreSendsThanALossSavesKeysOf() {
    var leader = stream.on(stream.leader());
    long committed = leader.replica().appliedIndex();
    stream.nodes.crash(stream.follower());

    for (long name = 1_000; name < 41_000; name += 10) {
      var batch = LongStream.range(name, name + 10).mapToObj(SendTracesTest::tiny).toList();
      leader.append(SUBJECT, 1, batch, Replica.NO_DEADLINE, _ -> {});
    }

    assertThat(leader.replica().status().lastIndex() - committed).isBetween(30_000L, 32_768L);
  }

  private static Stream.Keyed tiny(long name) {
    return new Stream.Keyed(SimulatedStream.message(name).key(), new Stream.Draft(0, Bytes.EMPTY));
  }

  private List<Long> traced(int node, long first, long last) {
    return LongStream.rangeClosed(first, last)
        .filter(sequence -> stream.on(node).traceOf(SUBJECT, sequence) != null)
        .boxed()
        .toList();
  }

  private List<Bytes> keys(int node, RowKind kind) {
    var storage = stream.nodes.get(node).storage();
    var keys = new ArrayList<Bytes>();
    for (int table : REPLICATED_TABLES)
      storage.pages(table).scan(kind.key(), kind.end(), (key, _) -> keys.add(key));
    return keys;
  }
}
