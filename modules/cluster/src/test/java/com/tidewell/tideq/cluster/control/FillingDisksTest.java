package com.tidewell.tideq.cluster.control;

import static com.tidewell.tideq.cluster.TestCluster.founder;
import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.cluster.TestCluster;
import com.tidewell.tideq.storage.StorageSettings;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class FillingDisksTest {
  private static final int DISK_BYTES = 12 << 20;
  private static final String LARGE = "x".repeat(8_000);

  @Test
  void disksFillTogetherThoughTheClusterIsNeverCalm() {
    var cluster =
        new TestCluster(
            5,
            16,
            IntStream.rangeClosed(1, 6).mapToObj(id -> founder(id, "zone" + id % 3)).toList(),
            StorageSettings.tiny().withMaxDiskBytes(DISK_BYTES));
    var queues = cluster.queueOnEachShard(1);
    var onFirstNode =
        queues.stream()
            .filter(queue -> cluster.hosts(TestCluster.shardOf(queue)).contains(1))
            .toList();
    cluster.node(2).declineLeads(true);

    // They would fill three disks, and leave the others a third full.
    for (int second = 0; second < 180; second++) {
      for (var queue : second % 3 == 0 ? queues : onFirstNode) cluster.send(1, queue, LARGE);
      cluster.simulation.runFor(1_000);
    }

    assertThat(cluster.running())
        .allSatisfy(node ->
            assertThat(100 * cluster.storage(node).stats().liveBytes() / DISK_BYTES)
                .isBetween(50L, 72L));
    for (var queue : onFirstNode) assertThat(cluster.drain(1, queue)).hasSize(180);
  }
}
