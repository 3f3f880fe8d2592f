package com.tidewell.tideq.cluster.directory;

import static com.tidewell.tideq.cluster.TestCluster.ACCOUNT;
import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.api.topic.QueueLink;
import com.tidewell.tideq.api.topic.Topics;
import com.tidewell.tideq.cluster.TestCluster;
import com.tidewell.tideq.cluster.placement.Groups;
import org.junit.jupiter.api.Test;

class SubscribeRaceTest {
  @Test
  void linkToAFormerQueueIsMendedThoughItsSuccessorChangesJustThen() {
    var cluster = new TestCluster(1, 3, 2);
    String topic = Topics.entryName("events");
    int shard = 1 - TestCluster.shardOf(cluster.create(1, topic));
    var former = cluster.queueOnEachShard(1).get(shard);
    var stale = QueueLink.to(former);
    cluster.on(1, node -> node.directory().delete(ACCOUNT, former.name()));
    var jobs = cluster.create(1, former.name());
    assertThat(TestCluster.shardOf(jobs)).isEqualTo(shard);
    // So the queue's change is written, but never gets as far as the topic.
    cluster.silence(Groups.state(shard));

    var subscribed =
        cluster.begin(
            1, node -> node.directory().update(ACCOUNT, topic, old -> old.with(stale::putInto)));
    // Both changes are then committed together, and the queue's is the later.
    cluster.running().forEach(node -> cluster.disk(node).stall(20));
    cluster.simulation.runFor(2);
    var _ =
        cluster.begin(
            2,
            node ->
                node.directory()
                    .update(
                        ACCOUNT, jobs.name(), old -> old.with(draft -> draft.delaySeconds = 2)));
    cluster.finish(subscribed);

    assertThat(QueueLink.in(cluster.lookUp(1, topic).settings()))
        .extracting(QueueLink::part)
        .containsExactly(jobs.parts().getFirst());
  }
}
