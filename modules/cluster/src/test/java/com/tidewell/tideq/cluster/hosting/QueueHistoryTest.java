package com.tidewell.tideq.cluster.hosting;

import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.api.Call;
import com.tidewell.tideq.api.Queue;
import com.tidewell.tideq.api.Receipt;
import com.tidewell.tideq.api.metrics.Figures;
import com.tidewell.tideq.api.metrics.Sample;
import com.tidewell.tideq.cluster.TestCluster;
import com.tidewell.tideq.simkit.KnownBug;
import com.tidewell.tideq.wide.Readings;
import com.tidewell.tideq.wide.WideCalls;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class QueueHistoryTest {
  private final TestCluster cluster = new TestCluster(1, 3, 2);

  @Test
  void historyOutlivesARestartOfEveryReplicaInTurn() {
    var queue = cluster.create(1, "jobs");
    work(queue, 5, 3, 2);
    cluster.simulation.runFor(130_000);
    var closed = history(1, queue).subList(0, 2);
    assertThat(closed.stream().mapToLong(Sample::sent).sum()).isEqualTo(5);
    assertThat(closed.stream().mapToLong(Sample::received).sum()).isEqualTo(3);
    assertThat(closed.stream().mapToLong(Sample::deleted).sum()).isEqualTo(2);
    assertThat(closed.getLast()).returns(2L, Sample::visible).returns(1L, Sample::inFlight);

    for (int node = 1; node <= 3; node++) {
      cluster.kill(node);
      assertThat(history(node % 3 + 1, queue)).containsSequence(closed);
      cluster.start(node);
      cluster.awaitReady();
      cluster.simulation.runFor(2_000);
    }

    assertThat(history(1, queue)).containsSequence(closed);
    assertThat(history(1, queue).stream().mapToLong(Sample::sent).sum()).isEqualTo(5);
  }

  @Test
  void aLeadThatComesBackBringsNoOldCountsWithIt() {
    var queue = cluster.create(1, "jobs");
    long subject = queue.parts().getFirst().subject();
    int shard = TestCluster.shardOf(queue);
    cluster.simulation.runFor(10_000);
    int first = cluster.leader(shard);
    work(queue, 5, 3, 2);
    cluster.finish(cluster.call(1, queue, new Call.Delete(List.of(new Receipt(3, 1)))));
    assertThat(read(cluster, 2, List.of(queue)).get(subject))
        .extracting(Figures::sent, Figures::received, Figures::deleted, Figures::refusedReceipts)
        .containsExactly(5L, 3L, 2L, 1L);

    cluster.passLead(shard, first % 3 + 1);
    cluster.passLead(shard, first);

    assertThat(read(cluster, 2, List.of(queue)).get(subject))
        .extracting(Figures::sent, Figures::received, Figures::deleted, Figures::refusedReceipts)
        .containsExactly(5L, 0L, 0L, 0L);
  }

  @Test
  void aShardWithNoMajorityGivesNoFiguresAndHoldsUpNoOther() {
    var large = new TestCluster(2, 6, 8);
    var queues = large.queueOnEachShard(1);
    queues.forEach(queue -> large.send(1, queue, "job"));
    var hosts = large.hosts(0);
    var dead = hosts.subList(0, 2);
    var served =
        queues.stream()
            .filter(queue -> !large.hosts(TestCluster.shardOf(queue)).containsAll(dead))
            .map(queue -> queue.parts().getFirst().subject())
            .toList();
    dead.forEach(large::kill);

    var figures = read(large, hosts.getLast(), queues);

    assertThat(figures).isNotEmpty().containsOnlyKeys(served);
    assertThat(figures.values()).allMatch(part -> part.visible() == 1);
  }

  @Test
  @KnownBug("A change of leader loses up to a minute of CloudWatch's counts")
  void aFinishedMinuteOutlastsItsLeader() {
    var queue = cluster.create(1, "jobs");
    cluster.simulation.runFor(toNextMinute() + 5_000);
    int leader = cluster.leader(TestCluster.shardOf(queue));
    cluster.send(1, queue, "job");
    cluster.simulation.runFor(toNextMinute() + 2_000);

    cluster.kill(leader);

    assertThat(history(leader % 3 + 1, queue).stream().mapToLong(Sample::sent).sum()).isOne();
  }

  @Test
  @KnownBug("A change of leader loses up to a minute of CloudWatch's counts")
  void aLeadThatIsHandedOverTakesItsCountsAlong() {
    var queue = cluster.create(1, "jobs");
    cluster.simulation.runFor(toNextMinute() + 5_000);
    int shard = TestCluster.shardOf(queue);
    cluster.send(1, queue, "job");

    cluster.passLead(shard, cluster.leader(shard) % 3 + 1);

    assertThat(history(1, queue).stream().mapToLong(Sample::sent).sum()).isOne();
  }

  private long toNextMinute() {
    return 60_000 - cluster.node(1).backend(0).loop().wallMillis() % 60_000;
  }

  private void work(Queue queue, int sends, int receives, int deletes) {
    for (int i = 0; i < sends; i++) cluster.send(1, queue, "job " + i);
    var taken =
        cluster.finish(cluster.call(1, queue, new Call.Receive(receives, 3_600, 0, 77, false)));
    var receipts =
        taken.messages().stream()
            .map(message -> new Receipt(message.sequence(), message.claim()))
            .toList();
    cluster.finish(
        cluster.call(
            1,
            queue,
            new Call.ChangeVisibility(List.of(new Call.Change(receipts.getLast(), 7_200)), 0)));
    cluster.finish(cluster.call(1, queue, new Call.Delete(receipts.subList(0, deletes))));
  }

  private List<Sample> history(int node, Queue queue) {
    return cluster.on(node, backend -> WideCalls.history(backend.queues(), queue)).whole();
  }

  private static Map<Long, Figures> read(TestCluster from, int node, List<Queue> queues) {
    return from.on(
        node, backend -> new Readings(queues).take(backend.loop(), backend.queues(), 3_500));
  }
}
