package com.tidewell.tideq.cluster.directory;

import static com.tidewell.tideq.cluster.TestCluster.ACCOUNT;
import static com.tidewell.tideq.cluster.TestCluster.SETTINGS;
import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.api.Call;
import com.tidewell.tideq.api.Owner;
import com.tidewell.tideq.api.Part;
import com.tidewell.tideq.api.Queue;
import com.tidewell.tideq.api.Refusal;
import com.tidewell.tideq.cluster.OldDisks;
import com.tidewell.tideq.cluster.TestCluster;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

/** A shard knows whose queue a subject is. */
class QueueIdTest {
  @Test
  void callUnderTheRouteOfAnotherQueueIsRefused() {
    var cluster = new TestCluster(1, 3, 1);
    var payroll = cluster.create(1, "payroll");
    cluster.send(1, payroll, "secret");
    var other = cluster.create(1, "other").withParts(payroll.parts(), List.of());

    assertThat(cluster.refusal(cluster.poll(2, other, 0))).isEqualTo(Refusal.STALE_ROUTE);
    assertThat(cluster.refusal(cluster.call(2, other, cluster.sendOf("stray"))))
        .isEqualTo(Refusal.STALE_ROUTE);

    assertThat(cluster.drain(2, payroll)).containsExactly("secret");
  }

  @Test
  void queueWhoseSubjectIsTakenGetsAnother() {
    var cluster = new TestCluster(1, 3, 1);
    var first = cluster.create(1, "first");
    var taken = new Part(0, first.version() + 2);
    var forgotten = new Owner(5, ACCOUNT + 1, "forgotten");
    var route =
        new Queue(5, ACCOUNT + 1, "forgotten", 1, List.of(taken), List.of(), SETTINGS, 0, 0);
    cluster.finish(cluster.call(1, route, new Call.Configure(forgotten, SETTINGS.rules(), false)));
    cluster.send(1, route, "secret");

    assertThat(cluster.create(1, "second").parts()).containsExactly(taken);

    var second = cluster.lookUp(2, "second");
    assertThat(second.parts()).doesNotContain(taken);
    cluster.send(2, second, "own");
    assertThat(cluster.drain(2, second)).containsExactly("own");
    assertThat(cluster.drain(2, route)).containsExactly("secret");
  }

  /** As after a loss of the catalog that took the deletion. */
  @Test
  void queueWhoseSubjectWasDroppedComesBackEmpty() {
    var cluster = new TestCluster(1, 3, 1);
    var deleted = cluster.create(1, "jobs");
    cluster.send(1, deleted, "deleted");
    assertThat(cluster.lookUp(2, "jobs")).isEqualTo(deleted);
    cluster.finish(cluster.call(1, deleted, new Call.Drop(deleted.owner())));

    assertThat(cluster.refusal(cluster.poll(2, deleted, 0))).isEqualTo(Refusal.STALE_ROUTE);

    var again = cluster.lookUp(2, "jobs");
    cluster.send(2, again, "new");
    assertThat(cluster.drain(2, again)).containsExactly("new");
  }

  @Test
  void olderQueuesOnAShardThatIsDownHoldUpNoOthers() {
    var cluster = OldDisks.start("queues-without-ids").cluster();

    cluster.kill(4, 5);

    cluster.eventually(6_000, 1_000, () -> shardsWithOlderQueues(cluster).equals(Set.of(1)));
    cluster.start(4, 5);
    cluster.eventually(30_000, 1_000, () -> shardsWithOlderQueues(cluster).isEmpty());
  }

  private static Set<Integer> shardsWithOlderQueues(TestCluster cluster) {
    List<Queue> all = cluster.on(1, node -> node.directory().list(ACCOUNT, "", "", 1_000));
    return all.stream()
        .filter(queue -> queue.id() == Queue.NO_ID)
        .map(TestCluster::shardOf)
        .collect(Collectors.toSet());
  }

  @Test
  void olderQueueGetsItsIdAfterTheUpgradeAndKeepsItsRoute() {
    var cluster = OldDisks.start("queues-without-ids").cluster();
    var directory = cluster.node(1).backend(0).directory();
    cluster.simulation.runUntil(() -> directory.known(ACCOUNT, "old-0") != null);
    var old = directory.known(ACCOUNT, "old-0");
    assertThat(old.id()).isEqualTo(Queue.NO_ID);

    cluster.awaitReady();
    cluster.eventually(5_000, () -> cluster.lookUp(2, "old-0").id() != Queue.NO_ID);

    assertThat(cluster.lookUp(2, "old-0")).isEqualTo(old.identified());
    var other = cluster.create(1, "other").withParts(old.parts(), List.of());
    assertThat(cluster.refusal(cluster.poll(2, other, 0))).isEqualTo(Refusal.STALE_ROUTE);
    cluster.send(3, old, "under the old route");
    assertThat(cluster.drain(2, old.identified())).containsExactly("order", "under the old route");
  }
}
