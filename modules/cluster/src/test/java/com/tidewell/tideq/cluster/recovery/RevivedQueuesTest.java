package com.tidewell.tideq.cluster.recovery;

import static com.tidewell.tideq.cluster.TestCluster.ACCOUNT;
import static com.tidewell.tideq.cluster.TestCluster.SETTINGS;
import static com.tidewell.tideq.cluster.recovery.LostCatalog.SOUND_SHARD;
import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.api.Admin;
import com.tidewell.tideq.api.Queue;
import com.tidewell.tideq.base.Ports;
import com.tidewell.tideq.cluster.Node;
import com.tidewell.tideq.cluster.TestCluster;
import com.tidewell.tideq.cluster.catalog.Catalog;
import com.tidewell.tideq.cluster.rpc.Job;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** Queues that are listed again, since the catalog has lost their deletion. */
class RevivedQueuesTest {
  private final TestCluster cluster = new TestCluster(1, 6, 2);

  @Test
  void oneWithAClosedPartKeepsNoOtherFromBeingReopened() throws ReflectiveOperationException {
    var wide = beginningOnTheSoundShard("closed", 2);
    var narrow = beginningOnTheSoundShard("sound", 1);
    new LostCatalog(
        cluster,
        id -> {
          for (var queue : List.of(wide, narrow))
            cluster.on(id, node -> node.directory().delete(ACCOUNT, queue.name()));
        });
    cluster.running().forEach(id -> cluster.starvePort(id, Ports.shard(SOUND_SHARD)));
    cluster.on(4, node -> node.admin().acceptLoss(Admin.CATALOG, Set.of()));
    closeAsAnEarlierReleaseDid(wide.parts().getLast().shard());

    cluster.feedAll();
    cluster.simulation.runFor(30_000);

    assertThat(cluster.lookUp(4, narrow.name()).parts()).isNotEqualTo(narrow.parts());
  }

  private Queue beginningOnTheSoundShard(String prefix, int width) {
    for (int i = 0; ; i++) {
      var name = prefix + i;
      var settings = SETTINGS.withWidth(width);
      Queue queue = cluster.on(1, node -> node.directory().create(ACCOUNT, name, settings));
      if (TestCluster.shardOf(queue) == SOUND_SHARD) return queue;
    }
  }

  /** No call of this release writes that row. */
  private void closeAsAnEarlierReleaseDid(int shard) throws ReflectiveOperationException {
    var field = Node.class.getDeclaredField("catalog");
    field.setAccessible(true);
    var catalog = (Catalog) field.get(cluster.node(4));
    cluster.on(
        4,
        node ->
            Job.<Long>start(
                node.loop(), job -> catalog.sync(job, () -> close(catalog, job, shard))));
  }

  private static void close(Catalog catalog, Job<Long> job, int shard) {
    long asOf = catalog.revision();
    catalog.write(job, asOf, List.of(catalog.tables().losses.put(shard, asOf)), job::succeed);
  }
}
