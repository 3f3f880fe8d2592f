package com.tidewell.tideq.stream;

import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.raft.RaftSettings;
import com.tidewell.tideq.raft.Replica;
import com.tidewell.tideq.raft.SimulatedNodes;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Node 3 misses 1 MB of each stream, and has 2 MB free. Node 1 dies as it returns, or soon after.
 */
class SmallFollowerTest {
  private static final long ORDERS = 1;
  private static final int MISSED = 1_800;

  /** As at a real size, a stream lacks far more than can be in flight. */
  private static final RaftSettings RAFT =
      RaftSettings.defaults().withBuffers(1 << 20, 8 << 10, 32 << 10);

  @Test
  void streamThatCatchesUpAloneGetsLevel() {
    assertThat(levelOf(1, 1, RAFT, false, 0)).isOne();
  }

  @ParameterizedTest
  @CsvSource({
    "false, false, 0", "false, false, 10000", "false, true, 0", "false, true, 10000",
    "true, false, 0", "true, false, 10000", "true, true, 0", "true, true, 10000"
  })
  void oneOfFourThatCatchUpTogetherGetsLevel(
      boolean bySnapshot, boolean twoLeaders, long diesAfterMillis) {
    var raft = bySnapshot ? RAFT.withWindow(64, 64 << 10) : RAFT;
    for (long seed = 1; seed <= 4; seed++)
      assertThat(levelOf(4, seed, raft, twoLeaders, diesAfterMillis))
          .as("seed %d", seed)
          .isPositive();
  }

  private static long levelOf(
      int streams, long seed, RaftSettings raft, boolean twoLeaders, long diesAfterMillis) {
    var nodes =
        new SimulatedNodes<List<ReplicatedStream>>(
            seed,
            3,
            raft,
            node ->
                IntStream.range(0, streams)
                    .mapToObj(group ->
                        new ReplicatedStream(
                            node.host(
                                group,
                                twoLeaders && group % 2 == 1
                                    ? List.of(1, 2, 3)
                                    : List.of(2, 1, 3))))
                    .toList());
    nodes.simulation().runFor(3_000);
    nodes.crash(3);
    for (int group = 0; group < streams; group++) fill(nodes, group);

    nodes.disk(3).leaveFree(2 << 20);
    nodes.restart(3);
    nodes.simulation().runFor(diesAfterMillis);
    nodes.crash(1);
    nodes.simulation().runFor(30_000);

    return nodes.get(3).stream().filter(stream -> stream.last(ORDERS) == MISSED).count();
  }

  private static void fill(SimulatedNodes<List<ReplicatedStream>> nodes, int group) {
    var stream = nodes.get(nodes.leader(group)).get(group);
    for (int first = 1; first < MISSED; first += 100) {
      var messages = SimulatedStream.messages(first, first + 99);
      List<StreamOutcome> outcomes =
          nodes
              .simulation()
              .await(done -> stream.append(ORDERS, 1, messages, Replica.NO_DEADLINE, done));
      assertThat(outcomes).allMatch(StreamOutcome.Done.class::isInstance);
    }
  }
}
