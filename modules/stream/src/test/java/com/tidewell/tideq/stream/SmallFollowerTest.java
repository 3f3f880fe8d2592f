package com.tidewell.tideq.stream;

import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.raft.RaftSettings;
import com.tidewell.tideq.raft.Replica;
import com.tidewell.tideq.raft.SimulatedNodes;
import com.tidewell.tideq.simkit.KnownBug;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Node 3 misses 1 MB of each stream, and has 2 MB free. It returns as node 1 dies. */
class SmallFollowerTest {
  private static final long ORDERS = 1;
  private static final int MISSED = 1_800;

  /** As at a real size, a stream lacks far more than can be in flight. */
  private static final RaftSettings RAFT =
      RaftSettings.defaults().withBuffers(1 << 20, 8 << 10, 32 << 10);

  @Test
  void streamThatCatchesUpAloneGetsLevel() {
    assertThat(levelOf(1)).isOne();
  }

  @Test
  @KnownBug("While a node is down, shards that catch up on one small disk can all stay closed")
  void oneOfFourThatCatchUpTogetherGetsLevel() {
    assertThat(levelOf(4)).isPositive();
  }

  private static long levelOf(int streams) {
    var nodes =
        new SimulatedNodes<List<ReplicatedStream>>(
            1,
            3,
            RAFT,
            node ->
                IntStream.range(0, streams)
                    .mapToObj(group -> new ReplicatedStream(node.host(group, List.of(2, 1, 3))))
                    .toList());
    nodes.simulation().runFor(3_000);
    nodes.crash(3);
    for (int group = 0; group < streams; group++) fill(nodes, group);

    nodes.disk(3).leaveFree(2 << 20);
    nodes.crash(1);
    nodes.restart(3);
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
