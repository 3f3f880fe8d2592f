package com.tidewell.tideq.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import com.tidewell.tideq.base.CallLimits;
import com.tidewell.tideq.client.Actions;
import com.tidewell.tideq.client.BlockingClient;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A cluster that nodes have joined. */
@Timeout(300)
class GrownClusterTest {
  @TempDir private Path newDir;

  @Test
  void aShardThatIsBackToOneReplicaLacksTwo() throws Exception {
    try (var cluster = DevCluster.start(1, "--shards", "1")) {
      assertThat(missingReplicas(cluster)).isNotEmpty().allMatch(line -> line.endsWith(" 0.0"));
      var joined = List.of(cluster.join(newDir.resolve("a")), cluster.join(newDir.resolve("b")));
      DevCluster.await("all is on three nodes", () -> hasThreeOfEach(cluster));

      joined.forEach(cluster::kill);
      for (var shard : List.of("catalog", "0")) {
        var loss = Map.of("shard", shard, "goneNodes", joined);
        DevCluster.await(
            "the loss is accepted",
            () -> catchThrowable(() -> cluster.admin("AcceptLoss", loss)) == null);
      }

      DevCluster.await(
          "two replicas are missed",
          () ->
              missingReplicas(cluster).stream()
                  .anyMatch(line -> line.contains("shard=\"0\"") && line.endsWith(" 2.0")));
    }
  }

  @Test
  void catalogIsNotRestoredFromACopyThatLacksANodeOfTheClusterFile() throws Exception {
    try (var cluster = DevCluster.start(3, "--shards", "1")) {
      cluster.stop(3);
      List.of(cluster.join(newDir.resolve("a")), 1, 2).forEach(cluster::kill);
      cluster.restart(3);
      var loss = Map.of("shard", "catalog", "goneNodes", List.of(1, 2));
      DevCluster.await(
          "the survivor runs",
          () -> catchThrowable(() -> cluster.admin("PreviewLoss", loss)) == null);

      assertThat(cluster.run("shard", "accept-loss", "catalog", "--gone=1,2", "--yes").fails())
          .contains("Nodes [4] are in the cluster file");

      var withAFifth =
          cluster.run("shard", "accept-loss", "catalog", "--gone=1,2,4", "--node-count=5", "--yes");
      assertThat(withAFifth.fails()).contains("has the 4 nodes [1, 2, 3, 4]");

      cluster
          .run("shard", "accept-loss", "catalog", "--gone=1,2,4", "--node-count=4", "--yes")
          .succeeds();
    }
  }

  @Test
  void catalogIsNotRestoredUnaskedWithoutANodeThatNobodyRemembers() throws Exception {
    try (var cluster = DevCluster.start(3, "--shards", "1")) {
      String oldFile = Files.readString(cluster.clusterFile());
      cluster.stop(3);
      List.of(cluster.join(newDir.resolve("a")), 1, 2).forEach(cluster::kill);
      Files.writeString(cluster.clusterFile(), oldFile);
      cluster.restart(3);
      var loss = Map.of("shard", "catalog", "goneNodes", List.of(1, 2));
      DevCluster.await(
          "the survivor runs",
          () -> catchThrowable(() -> cluster.admin("PreviewLoss", loss)) == null);

      assertThat(cluster.run("shard", "accept-loss", "catalog", "--gone=1,2", "--yes").fails())
          .contains("--node-count");
    }
  }

  /** As when a second lost node is replaced just as the first replacement starts. */
  @Test
  void commandsOutlastTheMomentInWhichALoneNodeHearsAPeerAgain() throws Exception {
    try (var cluster = DevCluster.start(3, "--shards", "1");
        var client = new BlockingClient(List.of(cluster.endpoint(1)))) {
      List.of(2, 3).forEach(cluster::kill);
      Thread.sleep(CallLimits.PATIENCE_MILLIS + 2_000);

      cluster.restart(2);
      cluster.restart(3);

      DevCluster.await(
          "node 1 serves again",
          () ->
              client
                      .call(cluster.file().admin(), Actions.admin("Status"), Map.of())
                      .at("/shards/0/state/leader")
                      .asInt()
                  != 0);
    }
  }

  private static boolean hasThreeOfEach(DevCluster cluster) {
    return assertDoesNotThrow(() -> cluster.run("nodes", "can-stop", 1)).status() == 0;
  }

  private static List<String> missingReplicas(DevCluster cluster) {
    return cluster
        .get(1, "/metrics", null)
        .join()
        .body()
        .lines()
        .filter(line -> line.startsWith("tideq_group_missing_replicas"))
        .toList();
  }
}
