package com.tidewell.tideq.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** An operator gives a node the data of one that has joined. */
@Timeout(120)
class WrongDirectoryTest {
  @TempDir private Path dir;

  @Test
  void joinIntoAFolderWithDataAdmitsNoNode() throws Exception {
    try (var cluster = DevCluster.start(1, "--shards", "1")) {
      Files.writeString(Files.createDirectories(dir.resolve("data")).resolve("identity"), "old");

      var refusal = cluster.run("join", "127.0.0.1", "--dir", dir).fails();

      assertThat(cluster.tideq("nodes", "list").path("nodes")).hasSize(1);
      assertThat(refusal).contains("already holds data");
    }
  }

  /** With no tenant's key, nothing in it shows the cluster. */
  @Test
  void unmarkedDataThatCannotBeJudgedRunsOnceTheOperatorAdoptsIt() throws Exception {
    try (var cluster = DevCluster.start(1, "--shards", "1")) {
      var tenant = cluster.admin("ListTenants", Map.of()).path("tenants").path(0).path("name");
      cluster.tideq("tenant", "remove", tenant.asString(), "--now", "--yes");
      cluster.stop(1);
      var nodeDir = cluster.nodeDir(1);
      Files.delete(nodeDir.resolve("data/owner"));

      assertThat(cluster.run("node", "--dir", nodeDir).fails()).contains("tideq adopt " + nodeDir);
      assertThat(cluster.run("adopt", nodeDir).fails()).contains("--yes");
      assertThat(cluster.run("adopt", nodeDir, "--yes").succeeds()).contains("belongs to node 1");

      cluster.restart(1);
      cluster.awaitReady(1);
    }
  }

  /** Formats 1 and 2 have no file that names the owner. */
  @Test
  void founderRefusesTheUnmarkedDataOfAJoinedNode() throws Exception {
    try (var cluster = DevCluster.start(1, "--shards", "1")) {
      int joined = cluster.join(dir.resolve("joined"));
      DevCluster.await(
          "the joined node has a replica",
          () -> cluster.admin("Status", Map.of()).path("catalog").path("replicas").size() == 2);
      Thread.sleep(3_000);
      cluster.stop(joined);
      cluster.stop(1);
      var own = cluster.nodeDir(1).resolve("data");
      var other = cluster.nodeDir(joined).resolve("data");
      Files.delete(other.resolve("owner"));
      var aside = Files.move(own, own.resolveSibling("aside"));
      Files.move(other, own);

      cluster.restart(1);

      DevCluster.await("it has exited", () -> !cluster.process(1).isAlive());
      assertThat(cluster.nodeDir(1).resolve("node.log"))
          .content()
          .contains("another node of this cluster");
      Files.move(own, other);
      Files.move(aside, own);
      cluster.restart(1);
      cluster.restart(joined);
      cluster.awaitReady(joined);
    }
  }
}
