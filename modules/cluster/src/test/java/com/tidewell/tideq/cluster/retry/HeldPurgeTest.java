package com.tidewell.tideq.cluster.retry;

import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.api.Call;
import com.tidewell.tideq.api.Queue;
import com.tidewell.tideq.api.Refusal;
import com.tidewell.tideq.api.Reply;
import com.tidewell.tideq.api.retry.DedupKey;
import com.tidewell.tideq.base.AttemptTag;
import com.tidewell.tideq.cluster.TestCluster;
import com.tidewell.tideq.wide.WideCalls;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HeldPurgeTest {
  private TestCluster cluster = new TestCluster(1, 3, 2);

  @ParameterizedTest
  @ValueSource(ints = {1, 4})
  void aCopyThatIsHeldForHalfAnHourTakesNothingThoughItsQueueWasWidened(int width) {
    cluster.create(1, "jobs");
    cluster.finish(purge(widen(width), 1));
    widen(5);
    cluster.simulation.runFor(1_800_000);

    assertThatOnlyANewPurgeTakesMessages();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void norThoughItsQueueWasCreatedAgainMoreOftenThanARowHasNotes(int nodes) {
    cluster = new TestCluster(1, nodes, 4);
    for (int i = 0; i < 140; i++) {
      var queue = cluster.create(1, "jobs");
      if (i == 2) cluster.finish(purge(queue, 1));
      delete();
    }
    cluster.create(1, "jobs");
    cluster.simulation.runFor(1_300_000);

    assertThatOnlyANewPurgeTakesMessages();
  }

  @Test
  void aPurgeFromBeforeTheUpgradeWasFinalizedIsNotForgottenEither() {
    cluster = TestCluster.unfinalized(1, 1, 4);
    var queue = cluster.create(1, "jobs");
    cluster.on(
        1,
        node ->
            WideCalls.purge(node.queues(), queue, keyIn(queue.parts().getFirst().subject(), 1)));
    cluster.finalizeUpgrade();
    for (int i = 0; i < 20; i++) {
      delete();
      cluster.create(1, "jobs");
    }

    assertThatOnlyANewPurgeTakesMessages();
  }

  @Test
  void aNamesNextQueueBeginsOnTheSameShardAndSoNeedsNoOther() {
    cluster = new TestCluster(1, 3, 16);
    int shard = TestCluster.shardOf(cluster.create(1, "jobs"));
    for (int i = 0; i < 5; i++) {
      delete();
      assertThat(TestCluster.shardOf(cluster.create(2, "jobs"))).isEqualTo(shard);
    }
  }

  @Test
  void itBeginsOnAnotherIfThatOneIsDown() {
    cluster = new TestCluster(1, 9, 9);
    var queue =
        cluster.queueOnEachShard(1).stream()
            .filter(each -> hostsBesideTheCatalog(each).size() > 1)
            .findFirst()
            .orElseThrow();
    cluster.on(1, node -> node.directory().delete(TestCluster.ACCOUNT, queue.name()));
    hostsBesideTheCatalog(queue).forEach(cluster::kill);

    assertThat(TestCluster.shardOf(cluster.create(1, queue.name())))
        .isNotEqualTo(TestCluster.shardOf(queue));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void aRetryThatMayNotBeginBarsItsFirstAttemptPastTheDedupWindow(int width) {
    cluster.create(1, "jobs");
    var queue =
        cluster.on(
            1,
            node ->
                node.directory()
                    .update(
                        TestCluster.ACCOUNT, "jobs", settings -> settings.withWidth(width), null));
    cluster.simulation.runFor(400_000);
    var route = cluster.lookUp(1, queue.name());
    var retry = new DedupKey(1, 1, AttemptTag.RETRY);
    assertThat(
            cluster.refusal(
                2,
                node -> WideCalls.purge(node.queues(), route, new Call.Purge(retry, null, false))))
        .isEqualTo(Refusal.MAY_BE_RETRY);
    for (var part : route.parts())
      cluster.on(2, node -> node.queues().call(route, part, cluster.sendOf("job")));
    cluster.simulation.runFor(400_000);

    var first = new DedupKey(1, 1, AttemptTag.first(17));
    var held = cluster.begin(3, node -> WideCalls.purge(node.queues(), route, first));
    cluster.simulation.runUntil(held::isDone);

    assertThat(cluster.on(1, node -> WideCalls.count(node.queues(), route)).visible())
        .isEqualTo(width);
    assertThat(cluster.refusal(held)).isEqualTo(Refusal.MAY_BE_RETRY);
  }

  private void assertThatOnlyANewPurgeTakesMessages() {
    var queue = cluster.lookUp(1, "jobs");
    for (var part : queue.parts())
      cluster.on(1, node -> node.queues().call(queue, part, cluster.sendOf("job")));

    assertThat(cluster.refusal(purge(queue, 1))).isEqualTo(Refusal.MAY_BE_RETRY);
    assertThat(visible(queue)).isEqualTo(queue.parts().size());

    cluster.finish(purge(queue, 2));
    assertThat(visible(queue)).isZero();
  }

  /** As the gateway makes a first attempt. */
  private CompletableFuture<Reply.Done> purge(Queue queue, long call) {
    var key = keyIn(queue.parts().getFirst().subject(), call);
    var byName = keyIn(0, call);
    return cluster.begin(
        1,
        node ->
            node.directory()
                .mayHavePurgedFormer(
                    TestCluster.ACCOUNT, "jobs", subject -> keyIn(subject, call), byName)
                .thenCompose(met ->
                    WideCalls.purge(node.queues(), queue, new Call.Purge(key, byName, !met))));
  }

  private static DedupKey keyIn(long subject, long call) {
    return new DedupKey(subject, 100 * call, AttemptTag.first(17));
  }

  private Queue widen(int width) {
    return cluster.on(
        1,
        node -> node.directory().update(TestCluster.ACCOUNT, "jobs", old -> old.withWidth(width)));
  }

  private void delete() {
    cluster.on(1, node -> node.directory().delete(TestCluster.ACCOUNT, "jobs"));
  }

  private long visible(Queue queue) {
    return cluster.on(1, node -> WideCalls.count(node.queues(), queue)).visible();
  }

  private List<Integer> hostsBesideTheCatalog(Queue queue) {
    return cluster.hosts(TestCluster.shardOf(queue)).stream().filter(id -> id > 3).toList();
  }
}
