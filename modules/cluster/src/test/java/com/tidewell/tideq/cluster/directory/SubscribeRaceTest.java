package com.tidewell.tideq.cluster.directory;

import static com.tidewell.tideq.cluster.TestCluster.ACCOUNT;
import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.api.Queue;
import com.tidewell.tideq.api.topic.QueueLink;
import com.tidewell.tideq.api.topic.Topics;
import com.tidewell.tideq.cluster.TestCluster;
import com.tidewell.tideq.cluster.placement.Groups;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class SubscribeRaceTest {
  private static final String TOPIC = Topics.entryName("events");

  private final TestCluster cluster = new TestCluster(1, 3, 2);
  private final int shard = 1 - TestCluster.shardOf(cluster.create(1, TOPIC));
  private final Queue former = cluster.queueOnEachShard(1).get(shard);

  @Test
  void linkToAFormerQueueIsMendedThoughItsSuccessorChangesJustThen() {
    cluster.on(1, node -> node.directory().delete(ACCOUNT, former.name()));
    var jobs = cluster.create(1, former.name());
    assertThat(TestCluster.shardOf(jobs)).isEqualTo(shard);

    assertThat(subscribeAmidAChange())
        .extracting(QueueLink::part)
        .containsExactly(jobs.parts().getFirst());
  }

  @Test
  void linkWithFormerTermsIsMendedThoughTheyChangeAgainJustThen() {
    cluster.finish(setDelay(1));

    assertThat(subscribeAmidAChange())
        .extracting(QueueLink::delaySeconds)
        .singleElement()
        .isIn(1, 2);
  }

  /** Gives the topic's links as they are once it is answered. */
  private List<QueueLink> subscribeAmidAChange() {
    var stale = QueueLink.to(former);
    // So the queue's change is written, but never gets as far as the topic.
    cluster.silence(Groups.state(shard));

    var subscribed =
        cluster.begin(
            1, node -> node.directory().update(ACCOUNT, TOPIC, old -> old.with(stale::putInto)));
    // Both changes are then committed together, and the queue's is the later.
    cluster.running().forEach(node -> cluster.disk(node).stall(20));
    cluster.simulation.runFor(2);
    var _ = setDelay(2);
    cluster.finish(subscribed);
    return QueueLink.in(cluster.lookUp(1, TOPIC).settings());
  }

  private CompletableFuture<?> setDelay(int seconds) {
    return cluster.begin(
        2,
        node ->
            node.directory()
                .update(
                    ACCOUNT,
                    former.name(),
                    old -> old.with(draft -> draft.delaySeconds = seconds)));
  }
}
