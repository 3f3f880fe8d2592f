package com.tidewell.tideq.cluster.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.api.Call;
import com.tidewell.tideq.api.Queue;
import com.tidewell.tideq.api.topic.Addressee;
import com.tidewell.tideq.api.topic.Backlog;
import com.tidewell.tideq.api.topic.Publication;
import com.tidewell.tideq.api.topic.QueueLink;
import com.tidewell.tideq.api.topic.Topics;
import com.tidewell.tideq.base.Bytes;
import com.tidewell.tideq.base.Encoder;
import com.tidewell.tideq.cluster.TestCluster;
import com.tidewell.tideq.cluster.placement.Groups;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Only an operator gives up a published message, since a copy of its body may yet come back. */
class LostPublishTest {
  private final TestCluster cluster = new TestCluster(1, 3, 2);
  private final Queue topic = cluster.create(1, Topics.entryName("events"));
  private final int shard = TestCluster.shardOf(topic);
  private final Queue queue = cluster.queueOnEachShard(1).get(1 - shard);

  @Test
  void aTopicWaitsForItsLostMessageUntilThatIsDeleted() {
    cluster.silence(Groups.stream(1 - shard));
    List.of("before", "doomed", "after").forEach(this::publish);
    cluster.simulation.runFor(120_000);
    cluster.kill(1, 2, 3);
    for (int node = 1; node <= 3; node++) {
      var disk = cluster.disk(node);
      disk.find("log", Bytes.utf8("doomed")).forEach(at -> disk.flipBit(at.file(), at.position()));
    }
    cluster.feedAll();
    cluster.start(1, 2, 3);
    cluster.simulation.runFor(120_000);

    assertThat(cluster.drain(1, queue)).containsExactly("before");
    assertThat(waiting()).isEqualTo(2);

    assertThat(cluster.<Long>on(1, node -> node.admin().deleteLostMessages(shard))).isOne();
    cluster.simulation.runFor(10_000);

    assertThat(cluster.drain(1, queue)).containsExactly("after");
    assertThat(waiting()).isZero();
  }

  private long waiting() {
    return cluster.finish(cluster.call(1, topic, new Call.ListBacklogs())).backlogs().stream()
        .mapToLong(Backlog::messages)
        .sum();
  }

  private void publish(String body) {
    var addressees = List.of(Addressee.of(QueueLink.to(queue), true));
    var out = new Encoder(64);
    Publication.begin(out, 0, addressees);
    var key = cluster.sendOf(body).messages().getFirst().key();
    var message =
        new Call.Outgoing(key, Publication.tagFor(addressees), out.raw(Bytes.utf8(body)).toBytes());
    cluster.finish(cluster.call(1, topic, new Call.Send(List.of(message))));
  }
}
