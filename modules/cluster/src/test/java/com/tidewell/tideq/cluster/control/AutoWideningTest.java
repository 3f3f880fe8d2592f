package com.tidewell.tideq.cluster.control;

import static com.tidewell.tideq.cluster.TestCluster.ACCOUNT;
import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.api.Call;
import com.tidewell.tideq.api.Part;
import com.tidewell.tideq.api.Queue;
import com.tidewell.tideq.api.QueueSettings;
import com.tidewell.tideq.api.Reply;
import com.tidewell.tideq.api.Rules;
import com.tidewell.tideq.api.retry.DedupKey;
import com.tidewell.tideq.cluster.TestCluster;
import com.tidewell.tideq.cluster.placement.Groups;
import com.tidewell.tideq.wide.WideCalls;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class AutoWideningTest {
  private static final int STEPS_PER_SECOND = 10;
  private static final int HOT = 4_000;

  private TestCluster cluster;

  private int nodes;

  /** The sends a second that saturate a node. */
  private int capacity = HOT;

  /** A node that has time to spare whatever the others do, or 0. */
  private int idleNode;

  private Queue start(int nodes) {
    this.nodes = nodes;
    cluster = new TestCluster(91, nodes, 2 * nodes);
    return cluster.create(1, "jobs");
  }

  /** The sends are repeats, so nothing piles up. Gives the queue as it is afterwards. */
  private Queue load(Queue queue, int perSecond, int seconds) {
    var message = cluster.sendOf("load").messages().getFirst();
    reportLoad((double) perSecond / capacity);
    for (int step = 0; step < seconds * STEPS_PER_SECOND; step++) {
      var route = cluster.lookUp(1, queue.name());
      int sends = perSecond / STEPS_PER_SECOND / route.parts().size();
      var call = new Call.Send(Collections.nCopies(sends, message));
      for (var part : route.parts()) {
        var _ = cluster.begin(1, node -> node.queues().call(route, part, call));
      }
      cluster.simulation.runFor(1000 / STEPS_PER_SECOND);
    }
    reportLoad(0);
    return cluster.lookUp(1, queue.name());
  }

  private void reportLoad(double load) {
    for (int id = 1; id <= nodes; id++)
      cluster.process(id).setLoad(id == idleNode ? 0 : Math.min(1, load));
  }

  private List<Object> send(Queue route, Call.Outgoing message) {
    var part = route.partFor(message.key());
    return cluster.on(
        2,
        node ->
            WideCalls.send(node.queues(), route, part, List.of(message))
                .thenApply(sent -> List.<Object>of(sent.part(0, part), sent.sequence(0))));
  }

  @Test
  void aHotQueueWidensOnceWithItsSettingsAndDedupKeysAndThenStays() {
    var narrow = start(6);
    var messages =
        IntStream.range(0, 30)
            .mapToObj(i -> cluster.sendOf("job " + i).messages().getFirst())
            .toList();
    var places = messages.stream().map(message -> send(narrow, message)).toList();

    var wide = load(narrow, HOT, 45);

    assertThat(wide.parts()).hasSize(6).extracting(Part::shard).doesNotHaveDuplicates();
    assertThat(wide.settings()).isEqualTo(narrow.settings());
    assertThat(wide.modifiedSeconds()).isEqualTo(narrow.modifiedSeconds());
    assertThat(messages.stream().map(message -> send(wide, message))).isEqualTo(places);

    cluster.simulation.runFor(340_000);
    var later = load(wide, 6 * HOT, 45);
    assertThat(later.formerWidths()).isEmpty();
    assertThat(later.parts()).isEqualTo(wide.parts());
  }

  @Test
  void itsOwnerCanStillSetAnyWidthThatIsNotBelowItsOwn() {
    var wide = load(start(4), HOT, 45);
    assertThat(wide.parts()).hasSize(4);

    assertThat(setWidth(1).parts()).isEqualTo(wide.parts());
    assertThat(setWidth(2).formerWidths()).containsExactly(1);
    var wider = setWidth(5);
    assertThat(wider.parts()).hasSize(5).startsWith(wide.parts().toArray(Part[]::new));
    assertThat(wider.formerWidths()).containsExactly(1, 4);
  }

  @Test
  void eachPartThatHasAMajorityGoesOnTakingItsSends() {
    var wide = load(start(6), HOT, 45);
    var first = cluster.hosts(wide.parts().getFirst().shard());
    var served =
        wide.parts().stream()
            .filter(
                part -> cluster.hosts(part.shard()).stream().filter(first::contains).count() >= 2)
            .toList();
    assertThat(served).hasSizeLessThan(wide.parts().size());
    IntStream.rangeClosed(1, 6).filter(id -> !first.contains(id)).forEach(cluster::kill);
    cluster.simulation.runFor(3_000);

    var messages =
        IntStream.range(0, 30)
            .mapToObj(i -> cluster.sendOf("job " + i).messages().getFirst())
            .toList();
    var sends =
        messages.stream()
            .map(message ->
                cluster.begin(
                    first.getFirst(),
                    node ->
                        WideCalls.send(
                            node.queues(), wide, wide.partFor(message.key()), List.of(message))))
            .toList();
    cluster.simulation.runFor(15_000);

    for (int i = 0; i < sends.size(); i++) {
      assertThat(sends.get(i).state() == Future.State.SUCCESS)
          .isEqualTo(served.contains(wide.partFor(messages.get(i).key())));
    }
  }

  private Queue setWidth(int width) {
    return cluster.on(
        1, node -> node.directory().update(ACCOUNT, "jobs", old -> old.withWidth(width)));
  }

  @Test
  void burstsAndLoadsThatOneNodeCarriesLeaveItNarrow() {
    var queue = start(4);
    for (int burst = 0; burst < 3; burst++) {
      assertThat(load(queue, HOT, 20).parts()).hasSize(1);
      cluster.simulation.runFor(30_000);
    }
    assertThat(load(queue, HOT / 2, 45).parts()).hasSize(1);
  }

  @Test
  void aHighRateThatItsShardCarriesLeavesItNarrow() {
    capacity = 10 * HOT;
    assertThat(load(start(4), HOT, 45).parts()).hasSize(1);
  }

  @Test
  void saturatedNodesThatDoNotLeadItLeaveItNarrow() {
    var queue = start(4);
    cluster.simulation.runFor(10_000);
    idleNode = cluster.leader(TestCluster.shardOf(queue));
    assertThat(load(queue, HOT, 45).parts()).hasSize(1);
  }

  @Test
  void aLowRateThatIsAllItsShardCanServeWidensIt() {
    capacity = HOT / 2;
    assertThat(load(start(4), capacity, 45).parts()).hasSize(4);
  }

  @Test
  void aQueueThatFillsTheLinksOfEachLeaderInTurnIsWidened() {
    capacity = 10 * HOT;
    var queue = start(6);

    for (int second = 0; second < 45 && queue.parts().size() == 1; second++) {
      int leader = cluster.leader(TestCluster.shardOf(queue));
      for (int id = 1; id <= nodes; id++) cluster.network.delayBulkFrom(id, id == leader ? 100 : 0);
      queue = load(queue, HOT, 1);
    }

    assertThat(queue.parts()).hasSize(6);
  }

  @Test
  void aQueueThatTakesSomeTimeToSaturateEachLeaderIsWidened() {
    var queue = start(6);

    for (int leader = 0; leader < 3; leader++) {
      capacity = 10 * HOT;
      queue = load(queue, HOT, 14);
      capacity = HOT;
      queue = load(queue, HOT, 6);
    }

    assertThat(queue.parts()).hasSize(6);
  }

  @Test
  void aLeaderThatIsSaturatedOnlyWhileANodeIsAwayLeavesItNarrow() {
    var queue = start(6);
    var hosts = cluster.hosts(TestCluster.shardOf(queue));
    int away = IntStream.rangeClosed(2, 6).filter(id -> !hosts.contains(id)).max().orElseThrow();
    cluster.process(away).pause();
    load(queue, HOT, 45);

    capacity = 10 * HOT;
    cluster.process(away).resume();

    assertThat(load(queue, HOT, 20).parts()).hasSize(1);
  }

  @Test
  void aLeaderWithSlowLinksOfItsOwnLeavesItNarrow() {
    capacity = 10 * HOT;
    var queue = load(start(6), HOT, 5);

    cluster.network.delayBulkFrom(cluster.leader(TestCluster.shardOf(queue)), 100);

    assertThat(load(queue, HOT, 45).parts()).hasSize(1);
  }

  @Test
  void threeNodesWidenNothing() {
    assertThat(load(start(3), HOT, 45).parts()).hasSize(1);
  }

  @Test
  void aFifoQueueStaysNarrow() {
    var _ = start(4);
    var settings = QueueSettings.plain(new Rules(true, 345_600, 120_000, null), 30, 1 << 20);
    Queue fifo = cluster.on(1, node -> node.directory().create(ACCOUNT, "jobs.fifo", settings));
    assertThat(load(fifo, HOT, 45).parts()).hasSize(1);
  }

  @Test
  void itWaitsWhileANodeIsDown() {
    var queue = start(4);
    int victim = cluster.leader(Groups.CATALOG_SHARD) == 4 ? 3 : 4;
    cluster.kill(victim);
    assertThat(load(queue, HOT, 45).parts()).hasSize(1);

    cluster.start(victim);
    cluster.awaitReady();
    assertThat(load(queue, HOT, 60).parts()).hasSize(4);
  }

  @Test
  void itWaitsUntilABacklogIsGone() {
    var queue = start(4);
    for (int batch = 0; batch < 500; batch++) {
      var messages =
          IntStream.range(0, 100).mapToObj(_ -> cluster.sendOf("x").messages().getFirst()).toList();
      cluster.finish(cluster.call(1, queue, new Call.Send(messages)));
    }
    assertThat(cluster.<Reply.Counts>on(1, node -> WideCalls.count(node.queues(), queue)).visible())
        .isEqualTo(50_000);
    assertThat(load(queue, HOT, 45).parts()).hasSize(1);

    cluster.on(1, node -> WideCalls.purge(node.queues(), queue, new DedupKey(1, 1, 0)));
    assertThat(load(queue, HOT, 45).parts()).hasSize(4);
  }
}
