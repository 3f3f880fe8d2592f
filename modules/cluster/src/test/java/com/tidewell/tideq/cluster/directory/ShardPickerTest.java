package com.tidewell.tideq.cluster.directory;

import static com.tidewell.tideq.cluster.TestCluster.ACCOUNT;
import static com.tidewell.tideq.cluster.TestCluster.SETTINGS;
import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.api.Part;
import com.tidewell.tideq.api.Queue;
import com.tidewell.tideq.cluster.TestCluster;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Queues are created while shards are slow to answer, or many never do. */
class ShardPickerTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 8})
  void onSlowLinks(int width) {
    var cluster = new TestCluster(1, 3, 8);
    cluster.create(1, "first");
    slowDown(cluster, 300);

    for (int node : cluster.running())
      assertThat(create(cluster, node, width).parts())
          .extracting(Part::shard)
          .hasSize(width)
          .doesNotHaveDuplicates();
  }

  @Test
  void andChangedWhenARoundTripThroughAFollowerOutlastsItsUsualTime() {
    var cluster = new TestCluster(1, 3, 1);
    cluster.create(1, "jobs");
    slowDown(cluster, 400);

    for (int node : cluster.running()) {
      var _ = cluster.begin(node, backend -> backend.tenants().awaitCurrent(0));
      cluster.simulation.runFor(3_000);
      Queue changed =
          cluster.on(
              node,
              backend ->
                  backend
                      .directory()
                      .update(
                          ACCOUNT,
                          "jobs",
                          old -> old.with(draft -> draft.tags.put("by", "" + node))));
      assertThat(changed.settings().tags()).containsEntry("by", "" + node);
    }
  }

  @Test
  void onTheShardsThatServe() {
    var cluster = new TestCluster(1, 5, 32);
    cluster.create(1, "first");
    cluster.kill(4, 5);
    cluster.simulation.runFor(3_000);

    for (int node : cluster.running())
      assertThat(create(cluster, node, 8).parts())
          .extracting(Part::shard)
          .hasSize(8)
          .doesNotHaveDuplicates()
          .noneMatch(shard -> cluster.hosts(shard).containsAll(List.of(4, 5)));
  }

  @Test
  void notOnThoseThatServedUntilTwoNodesPausedASecondAgo() {
    var cluster = new TestCluster(1, 5, 32);
    for (int node = 1; node <= 3; node++) create(cluster, node, 32);
    cluster.process(4).pause();
    cluster.process(5).pause();
    cluster.simulation.runFor(1_000);
    var settings = SETTINGS.with(draft -> draft.width = 8);

    Queue queue = cluster.on(3, node -> node.directory().create(ACCOUNT, "next", settings));

    assertThat(queue.parts())
        .noneMatch(part -> cluster.hosts(part.shard()).containsAll(List.of(4, 5)));
  }

  private static void slowDown(TestCluster cluster, long millis) {
    for (int from : cluster.running())
      for (int to : cluster.running()) if (from != to) cluster.network.delay(from, to, millis);
    cluster.simulation.runFor(5_000);
  }

  private static Queue create(TestCluster cluster, int id, int width) {
    var settings = SETTINGS.with(draft -> draft.width = width);
    return cluster.on(id, node -> node.directory().create(ACCOUNT, "q" + id, settings));
  }
}
