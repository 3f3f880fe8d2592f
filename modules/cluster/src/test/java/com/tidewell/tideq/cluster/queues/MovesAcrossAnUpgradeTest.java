package com.tidewell.tideq.cluster.queues;

import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.cluster.OldDisks;
import com.tidewell.tideq.cluster.TestCluster;
import com.tidewell.tideq.stream.Inbox;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Moves take a new form once the upgrade is finalized. Each ends in the form in which it began. */
class MovesAcrossAnUpgradeTest {
  private TestCluster cluster;

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6})
  void eachMessageOfARedriveArrivesOnce(long seed) {
    var old = OldDisks.start("amid-a-redrive-" + seed);
    cluster = old.cluster();

    cluster.simulation.runFor(30_000);
    var source = cluster.lookUp(1, old.notes().get("source"));
    var target = cluster.lookUp(1, old.notes().get("target"));
    var jobs = IntStream.range(0, 600).mapToObj(i -> source.name() + " " + i).toList();

    assertThat(cluster.drain(1, target)).isEqualTo(jobs);
    assertThat(cluster.drain(1, source)).isEmpty();
    assertThat(inboxRows()).isNotEmpty();
  }

  private List<Inbox.Row> inboxRows() {
    var stream = cluster.node(cluster.leader(1)).shards().getLast().stream();
    return stream.inbox().rowsAfter(Inbox.Channel.FIRST, 0, 1);
  }
}
