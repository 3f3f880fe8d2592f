package com.tidewell.tideq.cluster.directory;

import static com.tidewell.tideq.cluster.TestCluster.ACCOUNT;
import static com.tidewell.tideq.cluster.TestCluster.SETTINGS;
import static com.tidewell.tideq.cluster.TestCluster.settings;
import static com.tidewell.tideq.cluster.TestCluster.shardOf;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import com.tidewell.tideq.api.Call;
import com.tidewell.tideq.api.Queue;
import com.tidewell.tideq.api.Refusal;
import com.tidewell.tideq.api.retry.CallStamp;
import com.tidewell.tideq.base.AttemptTag;
import com.tidewell.tideq.cluster.TestCluster;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class DirectoryTest {
  @Test
  void racingCreationsOfOneNameGiveOneQueue() {
    var cluster = new TestCluster(2, 5, 5);
    var racers =
        cluster.running().stream()
            .map(
                id -> cluster.begin(id, node -> node.directory().create(ACCOUNT, "jobs", SETTINGS)))
            .toList();

    assertThat(racers.stream().map(cluster::finish).distinct()).hasSize(1);
  }

  @Test
  void racingUpdatesAreAllKept() {
    var cluster = new TestCluster(3, 5, 5);
    cluster.create(1, "jobs");
    var racers =
        cluster.running().stream()
            .map(id ->
                cluster.begin(
                    id,
                    node ->
                        node.directory()
                            .update(
                                ACCOUNT,
                                "jobs",
                                old -> settings(old.visibilitySeconds() + (1 << id)))))
            .toList();
    racers.forEach(cluster::finish);

    assertThat(
            cluster
                .<Queue>on(1, node -> node.directory().update(ACCOUNT, "jobs", old -> old))
                .settings()
                .visibilitySeconds())
        .isEqualTo(30 + 62);
  }

  @Test
  void staleRouteIsRefusedAndTheDirectoryThenGivesTheNewOne() {
    var cluster = new TestCluster(4, 5, 5);
    cluster.create(1, "jobs");
    var old = cluster.lookUp(5, "jobs");
    for (int replica : List.of(1, 2, 3)) cluster.network.delay(replica, 5, 300);
    cluster.on(1, node -> node.directory().update(ACCOUNT, "jobs", _ -> settings(99)));

    assertThat(cluster.refusal(cluster.call(5, old, cluster.sendOf("late"))))
        .isEqualTo(Refusal.STALE_ROUTE);
    assertThat(cluster.lookUp(5, "jobs").settings().visibilitySeconds()).isEqualTo(99);
  }

  @Test
  void recreatedNameStartsCleanOnANewSubject() {
    var cluster = new TestCluster(5, 3, 1);
    var first = cluster.create(1, "jobs");
    cluster.send(2, first, "old");
    cluster.on(3, node -> node.directory().delete(ACCOUNT, "jobs"));
    assertThat(cluster.refusal(cluster.poll(2, first, 0))).isEqualTo(Refusal.STALE_ROUTE);
    assertThat(cluster.refusal(2, node -> node.directory().queue(ACCOUNT, "jobs")))
        .isEqualTo(Refusal.NO_SUCH_QUEUE);

    var second = cluster.create(2, "jobs");

    assertThat(second.parts()).doesNotContainAnyElementsOf(first.parts());
    assertThat(cluster.drain(1, second)).isEmpty();
  }

  @Test
  void listingPagesThroughOneAccountsPrefix() {
    var cluster = new TestCluster(6, 3, 2);
    for (var name : List.of("b2", "a", "b", "b1", "c")) cluster.create(1, name);
    cluster.on(1, node -> node.directory().create(ACCOUNT + 1, "b3", SETTINGS));

    assertThat(cluster.<List<Queue>>on(3, node -> node.directory().list(ACCOUNT, "b", "", 2)))
        .extracting(Queue::name)
        .containsExactly("b", "b1");
    assertThat(cluster.<List<Queue>>on(3, node -> node.directory().list(ACCOUNT, "b", "b1", 2)))
        .extracting(Queue::name)
        .containsExactly("b2");
  }

  @Test
  void manyQueuesCreatedAtOnceSpreadEvenly() {
    var cluster = new TestCluster(7, 3, 8);
    var perShard = new int[8];
    for (int wave = 0; wave < 6; wave++) {
      var creations = new ArrayList<CompletableFuture<Queue>>();
      for (int i = 0; i < 200; i++) {
        var name = wave + "-" + i;
        creations.add(
            cluster.begin(1 + i % 3, node -> node.directory().create(ACCOUNT, name, SETTINGS)));
      }
      creations.forEach(creation -> perShard[shardOf(cluster.finish(creation))]++);
    }

    assertThat(Arrays.stream(perShard).boxed())
        .allSatisfy(count -> assertThat(count).isBetween(120, 180));
  }

  @Test
  void newQueuesAvoidShardsWithoutAMajority() {
    var cluster = new TestCluster(8, 5, 10);
    cluster.kill(4, 5);

    for (int i = 0; i < 30; i++)
      assertThat(cluster.hosts(shardOf(cluster.create(1, "q" + i)))).hasSizeGreaterThan(1);
  }

  @Test
  void shardsWithAMajorityServeWhileTheCatalogHasNoneEvenAfterARestart() {
    var cluster = new TestCluster(9, 5, 5);
    var queues = cluster.queueOnEachShard(1);
    cluster.simulation.runFor(500);
    cluster.kill(1, 2);
    cluster.disk(5).setNeverGoesBack(true);
    cluster.cutPower(5);
    cluster.start(5);

    for (var queue : queues) {
      var send = cluster.call(5, cluster.lookUp(5, queue.name()), cluster.sendOf("job"));
      if (cluster.hosts(shardOf(queue)).size() > 1) {
        var sent = cluster.finish(send).sequences();
        assertThat(cluster.finish(cluster.call(5, queue, new Call.ListMessages(0, 10))).messages())
            .map(listed -> List.of(listed.sequence(), listed.serial()))
            .containsExactly(List.of(1L, Iterables.getOnlyElement(sent)));
      } else {
        assertThat(cluster.refusal(send)).isEqualTo(Refusal.UNAVAILABLE);
      }
    }
    assertThat(cluster.refusal(5, node -> node.directory().queue(ACCOUNT, "unknown")))
        .isEqualTo(Refusal.UNAVAILABLE);
    assertThat(cluster.node(5).backend(0).admin().isReady()).isTrue();
  }

  @Test
  void deletionThatNeverReachedItsShardIsGivenUpOnceThatIsBack() {
    var cluster = new TestCluster(10, 5, 5);
    var queue = queueOnNodes4And5(cluster);
    cluster.send(1, queue, "kept");
    cluster.kill(4, 5);
    assertThat(cluster.refusal(1, node -> node.directory().delete(ACCOUNT, queue.name())))
        .isEqualTo(Refusal.UNAVAILABLE);
    cluster.kill(1);

    cluster.start(1, 4, 5);

    cluster.eventually(
        30_000, () -> cluster.node(2).backend(0).directory().known(ACCOUNT, queue.name()) != null);
    assertThat(cluster.drain(2, cluster.lookUp(2, queue.name()))).containsExactly("kept");
  }

  private static Queue queueOnNodes4And5(TestCluster cluster) {
    return cluster.queueOnEachShard(1).stream()
        .filter(each -> cluster.hosts(shardOf(each)).containsAll(List.of(4, 5)))
        .findFirst()
        .orElseThrow();
  }

  @Test
  void deletionThatTimedOutIsFinishedOnceItsShardIsBack() {
    var cluster = new TestCluster(10, 5, 5);
    var queue = queueOnNodes4And5(cluster);
    var gateway = cluster.node(1).backend(1);
    var call = new CallStamp(1, AttemptTag.ANY, 0);
    var deletion = cluster.begin(1, node -> node.directory().delete(ACCOUNT, queue.name(), call));
    cluster.simulation.runUntil(
        () -> gateway.directory().lastDeletion(ACCOUNT, queue.name()) != null);
    cluster.kill(4, 5);
    assertThat(cluster.refusal(deletion)).isEqualTo(Refusal.UNAVAILABLE);
    cluster.kill(1);

    cluster.start(1, 4, 5);

    cluster.eventually(
        30_000,
        () ->
            cluster.node(2).backend(0).directory().queueOf(queue.parts().getFirst().subject())
                == null);
    assertThat(cluster.refusal(cluster.call(2, queue, cluster.sendOf("late"))))
        .isEqualTo(Refusal.STALE_ROUTE);
  }

  /** The seed also picks the moment, so that the runs cover every step of a change. */
  @ParameterizedTest
  @MethodSource("seeds")
  void changeInterruptedAtAnyStepLeavesEveryNodeAgreeing(long seed) {
    var cluster = new TestCluster(seed, 4, 2);
    var old = cluster.create(1, "jobs");
    cluster.send(1, old, "kept");
    var _ =
        cluster.begin(
            4,
            node ->
                switch ((int) seed % 3) {
                  case 0 -> node.directory().create(ACCOUNT, "new", SETTINGS);
                  case 1 -> node.directory().update(ACCOUNT, "jobs", _ -> settings(99));
                  default -> node.directory().delete(ACCOUNT, "jobs").thenApply(_ -> old);
                });
    cluster.simulation.runFor(seed / 3);
    cluster.cutPower(4);
    cluster.simulation.runFor(8_000);

    var listed = cluster.<List<Queue>>on(1, node -> node.directory().list(ACCOUNT, "", "", 10));
    for (var queue : listed) {
      assertThat(cluster.lookUp(2, queue.name())).isEqualTo(queue);
      assertThat(cluster.drain(3, queue))
          .isEqualTo(queue.name().equals("jobs") ? List.of("kept") : List.of());
    }
    if (!listed.contains(old))
      assertThat(cluster.refusal(cluster.poll(2, old, 0))).isEqualTo(Refusal.STALE_ROUTE);
  }

  static LongStream seeds() {
    return LongStream.range(0, 36);
  }
}
