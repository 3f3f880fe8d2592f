package com.tidewell.tideq.cluster.queues;

import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.api.Call;
import com.tidewell.tideq.api.Queue;
import com.tidewell.tideq.api.Redrive;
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
    cluster = TestCluster.unfinalized(seed, 3, 2);
    var queues = cluster.queueOnEachShard(1);
    var source = queues.getFirst();
    var target = queues.getLast();
    var jobs = IntStream.range(0, 600).mapToObj(i -> "job " + i).toList();
    jobs.forEach(job -> cluster.send(1, source, job));
    cluster.finish(
        cluster.call(
            1,
            source,
            new Call.StartRedrive(1, target.parts().getFirst(), 100, 0, Redrive.Start.UNKNOWN)));
    cluster.simulation.runFor(2_000);
    assertThat(visible(target)).isPositive();
    assertThat(inboxRows()).as("0.2.0 has no inbox").isEmpty();

    // The target takes a batch of which its source hears nothing.
    long before = visible(target);
    var stream = cluster.node(cluster.leader(1)).shards().getLast().stream();
    cluster.simulation.runUntil(() -> stream.last(target.parts().getFirst().subject()) > before);
    int leader = cluster.leader(0);
    cluster.cutPower(leader);
    cluster.finalizeUpgrade();
    cluster.start(leader);
    cluster.simulation.runFor(30_000);

    assertThat(cluster.drain(1, target)).isEqualTo(jobs);
    assertThat(cluster.drain(1, source)).isEmpty();
    assertThat(inboxRows()).isNotEmpty();
  }

  private long visible(Queue queue) {
    return cluster.finish(cluster.call(1, queue, new Call.Count())).visible();
  }

  private List<Inbox.Row> inboxRows() {
    var stream = cluster.node(cluster.leader(1)).shards().getLast().stream();
    return stream.inbox().rowsAfter(Inbox.Channel.FIRST, 0, 1);
  }
}
