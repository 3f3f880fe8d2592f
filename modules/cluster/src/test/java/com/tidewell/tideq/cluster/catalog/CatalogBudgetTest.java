package com.tidewell.tideq.cluster.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.api.Queue;
import com.tidewell.tideq.api.QueueSettings;
import com.tidewell.tideq.api.Refusal;
import com.tidewell.tideq.api.RefusedException;
import com.tidewell.tideq.cluster.TestCluster;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The nodes have 64 MB, and so a budget of 12 MB. */
class CatalogBudgetTest {
  private static final long BUDGET_BYTES = 12 << 20;
  private static final long GREEDY = 8;
  private static final QueueSettings LARGEST = withTags(TestCluster.SETTINGS, 50);

  private final TestCluster cluster = new TestCluster(71, 3, 2);

  private static QueueSettings withTags(QueueSettings settings, int count) {
    String letter = Character.toString(0x20000);
    return settings.with(draft -> {
      draft.tags.clear();
      for (int i = 0; i < count; i++) draft.tags.put(i + letter.repeat(126), letter.repeat(256));
    });
  }

  private CompletableFuture<Queue> create(int node, String name, QueueSettings settings) {
    return cluster.begin(node, backend -> backend.directory().create(GREEDY, name, settings));
  }

  /** In races of twelve, through all nodes. */
  private List<Queue> createUntilRefused(QueueSettings settings) {
    var made = new ArrayList<Queue>();
    for (int round = 0; made.size() == 12 * round; round++) {
      int first = 12 * round;
      assertThat(first).as("queues").isLessThan(1_000);
      var race =
          IntStream.range(first, first + 12)
              .mapToObj(i -> create(1 + i % 3, "q" + i, settings))
              .toList();
      cluster.simulation.runUntil(() -> race.stream().allMatch(CompletableFuture::isDone));
      for (var call : race) {
        if (!call.isCompletedExceptionally()) made.add(call.join());
        else
          assertThat(((RefusedException) call.exceptionNow()).refusal())
              .isEqualTo(Refusal.CATALOG_FULL);
      }
    }
    return made;
  }

  private CompletableFuture<Queue> retag(String name, int count) {
    return cluster.begin(
        2, backend -> backend.directory().update(GREEDY, name, old -> withTags(old, count)));
  }

  @Test
  void tenantWithLargeTagsIsRefusedWhileOthersCreateAndItCanShrink() {
    cluster.finish(create(1, "plain", TestCluster.SETTINGS));

    var made = createUntilRefused(LARGEST);

    assertThat(made.size() * LARGEST.textBytes())
        .isBetween(BUDGET_BYTES * 7 / 10, BUDGET_BYTES * 8 / 10);
    List<Queue> listed = cluster.on(3, backend -> backend.directory().list(GREEDY, "q", "", 1_000));
    assertThat(listed.size()).isEqualTo(made.size());
    assertThat(cluster.refusal(retag("plain", 50))).isEqualTo(Refusal.CATALOG_FULL);
    cluster.send(1, cluster.create(2, "neighbour"), "job");
    cluster.finish(retag("q0", 0));
    cluster.on(1, backend -> backend.directory().delete(GREEDY, "q1"));
    assertThat(cluster.finish(retag("plain", 50)).settings()).isEqualTo(LARGEST);
  }

  @Test
  void aShorterRetentionThatIsRefusedLeavesItsQueueRunning() {
    cluster.finish(create(1, "plain", TestCluster.SETTINGS));
    createUntilRefused(LARGEST);
    var shorter = LARGEST.with(draft -> draft.retentionSeconds = 60);

    assertThat(cluster.refusal(1, node -> node.directory().update(GREEDY, "plain", _ -> shorter)))
        .isEqualTo(Refusal.CATALOG_FULL);

    long refusedMillis = cluster.simulation.nowMillis();
    Queue queue = cluster.on(1, node -> node.directory().queue(GREEDY, "plain"));
    cluster.send(1, queue, "job");
    assertThat(cluster.simulation.nowMillis() - refusedMillis).isLessThan(500);
  }

  @Test
  void partsOfWideQueuesAreChargedAndStillAfterARestart() {
    var wide = TestCluster.SETTINGS.withWidth(QueueSettings.MAX_WIDTH);
    var made = createUntilRefused(wide);

    cluster.kill(1, 2, 3);
    cluster.start(1, 2, 3);
    cluster.awaitReady();

    assertThat(made).hasSizeBetween(88, 106);
    cluster.eventually(
        10_000, () -> cluster.node(2).catalogUsage().usedBytes() > BUDGET_BYTES * 3 / 4);
    assertThat(cluster.refusal(create(1, "more", wide))).isEqualTo(Refusal.CATALOG_FULL);
    assertThat(cluster.create(1, "neighbour").name()).isEqualTo("neighbour");
  }
}
