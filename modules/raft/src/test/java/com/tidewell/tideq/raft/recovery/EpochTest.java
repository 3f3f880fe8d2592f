package com.tidewell.tideq.raft.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.raft.Epoch;
import com.tidewell.tideq.raft.Ledger;
import com.tidewell.tideq.raft.SimulatedNodes;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class EpochTest {
  private static final int GROUP = 1;
  private static final long NOW_MILLIS = 1_800_000_000_000L;

  private final SimulatedNodes<Ledger> nodes =
      new SimulatedNodes<>(1, 3, node -> new Ledger(node.host(GROUP)));

  @Test
  void noneBeginsWhileTheLeadPassesBetweenNodesThatKeepRunning() {
    for (int node : nodes.ids()) {
      settle();
      nodes.crash(node);
      settle();
      nodes.restart(node);
    }

    assertThat(settle()).isEmpty();
  }

  @Test
  void eachReturnToASnapshotOfAllDisksBeginsAnother() {
    settle();
    nodes.ids().forEach(nodes::crash);
    var images = nodes.ids().stream().map(nodes::image).toList();
    var epochs = new ArrayList<Epoch>();

    for (int restores = 0; restores < 2; restores++) {
      nodes.ids().forEach(node -> nodes.rollBack(node, images.get(node - 1)));
      nodes.ids().forEach(nodes::restart);
      epochs.addAll(settle());
    }

    assertThat(epochs).hasSize(2);
    assertThat(epochs.get(1).skipFrom(7, 20)).isGreaterThan(epochs.get(0).skipFrom(7, 20));
  }

  @Test
  void laterRestoreOfACounterThatIsAheadOfTheClockDiffersThoughItMayBeLower() {
    long backedUp = new Epoch(NOW_MILLIS + 86_400_000, 0).skipFrom(0, 20);

    long forgotten = new Epoch(NOW_MILLIS, -1).skipFrom(backedUp, 20);

    assertThat(new Epoch(NOW_MILLIS + 60_000, 0).skipFrom(backedUp, 20))
        .isStrictlyBetween(backedUp, forgotten);
  }

  @Test
  void counterRisesAndDiffersWhateverTheClockSays() {
    long current = new Epoch(NOW_MILLIS, 0).skipFrom(0, 20);

    for (long wallMillis : List.of(0L, NOW_MILLIS, NOW_MILLIS + 1, Long.MAX_VALUE)) {
      long one = new Epoch(wallMillis, 0).skipFrom(current, 20);
      long other = new Epoch(wallMillis, -1).skipFrom(current, 20);
      assertThat(List.of(one, other))
          .doesNotHaveDuplicates()
          .allMatch(next -> next > current && next < 1L << 62);
    }
  }

  /** Gives the epochs that the leader's run has applied. */
  private List<Epoch> settle() {
    nodes.leader(GROUP);
    nodes.simulation().runFor(1_000);
    return nodes.get(nodes.leader(GROUP)).epochs;
  }
}
