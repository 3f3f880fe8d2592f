package com.tidewell.tideq.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.google.common.io.MoreFiles;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Data from before format 9 runs only once it is migrated, and that raises no other node. */
@Timeout(600)
class MigrateTest {
  @Test
  void aStoppedClusterIsMigratedStartedAndFinalized() throws Exception {
    try (var cluster = stoppedOn(8)) {
      var identity = cluster.nodeDir(1).resolve("data/identity");
      byte[] before = Files.readAllBytes(identity);
      assertThat(Program.run(DevCluster.LAUNCHER, "node", "--dir", cluster.nodeDir(1)).fails())
          .contains("tideq migrate " + cluster.nodeDir(1));
      assertThat(identity).hasBinaryContent(before);

      for (int id : cluster.ids())
        assertThat(migrate(cluster, id).succeeds()).startsWith("Migrated");
      assertThat(migrate(cluster, 1).succeeds()).contains("needs no migration");
      assertThat(Program.run(previous(), "node", "--dir", cluster.nodeDir(1)).fails())
          .contains("run a newer Tideq");
      for (int id : cluster.ids()) cluster.restart(id);
      for (int id : cluster.ids()) cluster.awaitReady(id);

      assertThat(migrate(cluster, 1).fails()).contains("in use by a running node");
      assertThat(cluster.run("status").succeeds()).contains("tideq upgrade finalize");
      assertThat(bodiesOfAQueue(cluster)).containsExactly("first", "second");
      cluster.run("upgrade", "finalize").succeeds();
      assertThat(versions(cluster)).containsExactly(10, 10, 10);
      DevCluster.await(
          "no old work is left",
          () -> {
            var left = cluster.admin("Status", Map.of()).path("oldWork");
            return left.size() == 5 && left.valueStream().allMatch(shards -> shards.isEmpty());
          });
    }
  }

  @Test
  void aDirectoryWithNoDataIsNotTakenForANode() throws Exception {
    assertThat(Program.run(DevCluster.LAUNCHER, "migrate", DevCluster.ROOT.resolve("docs")).fails())
        .contains("does not exist");
  }

  @Test
  void rootLeavesAnotherUsersDataAlone(@TempDir Path dir) throws Exception {
    assumeTrue(System.getProperty("user.name").equals("root"), "it may give files away");
    Program.run("tar", "-xf", archive(7), "-C", dir).succeeds();
    Program.run("chown", "-R", "nobody", dir).succeeds();

    var migration = Program.run(DevCluster.LAUNCHER, "migrate", dir.resolve("node1"));

    assertThat(Files.getOwner(dir.resolve("node1/data/identity")).getName()).isEqualTo("nobody");
    assertThat(migration.fails()).contains("sudo -u nobody");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aMigratedOrEmptyNodeWaitsUntilTheLastReleaseIsFinalized(boolean isEmptied) throws Exception {
    try (var cluster = stoppedOn(8)) {
      for (int id : cluster.ids()) cluster.restart(id, previous());
      for (int id : cluster.ids()) cluster.awaitReady(id);
      assertThat(migrate(cluster, 3).fails()).contains("in use by a running node");
      cluster.stop(3);
      if (isEmptied) MoreFiles.deleteRecursively(cluster.nodeDir(3).resolve("data"));
      else migrate(cluster, 3).succeeds();

      cluster.restart(3);

      var log = cluster.nodeDir(3).resolve("node.log");
      while (!Files.readString(log).contains("in a format older than 9")) Thread.sleep(100);
      cluster.stop(3);
      assertThat(versions(cluster)).containsExactly(8, 8, 0);

      Program.run(previous(), "--cluster", cluster.clusterFile(), "upgrade", "finalize", "--gone=3")
          .succeeds();
      cluster.restart(3);
      cluster.awaitReady(3);
      DevCluster.await("all have version 9", () -> versions(cluster).equals(List.of(9, 9, 9)));
      assertThat(bodiesOfAQueue(cluster)).containsExactly("first", "second");
    }
  }

  private static DevCluster stoppedOn(int format) throws Exception {
    return ClusterArchive.stopped(archive(format));
  }

  private static Path archive(int format) {
    return DevCluster.ROOT.resolve(
        "modules/acceptance/src/test/formats/version-" + format + ".tar.gz");
  }

  private static Path previous() throws Exception {
    return Program.install("previous").resolve("bin/tideq");
  }

  private static Program migrate(DevCluster cluster, int node) throws Exception {
    return Program.run(DevCluster.LAUNCHER, "migrate", cluster.nodeDir(node));
  }

  private static List<Integer> versions(DevCluster cluster) {
    var nodes = cluster.admin("Status", Map.of()).path("nodes");
    return nodes.valueStream().map(node -> node.path("version").asInt()).toList();
  }

  private static List<String> bodiesOfAQueue(DevCluster cluster) {
    try (var sqs = cluster.sdk(3).build()) {
      var answer =
          sqs.receiveMessage(
              r -> r.queueUrl("late.fifo").maxNumberOfMessages(10).waitTimeSeconds(5));
      return answer.messages().stream().map(message -> message.body()).toList();
    }
  }
}
