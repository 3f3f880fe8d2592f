package com.tidewell.tideq.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.client.Actions;
import com.tidewell.tideq.client.BlockingClient;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.MissingNode;

/** A cluster that has grown, some of whose nodes are then given other addresses. */
@Timeout(300)
class CopiedClusterTest {
  @TempDir private Path newDir;

  @Test
  void aFounderAtNewAddressesGetsNoLinkWithAJoinedNodeOfTheOriginal() throws Exception {
    try (var cluster = DevCluster.start(1, "--shards", "1")) {
      int joined = cluster.join(newDir);
      cluster.stop(1);

      var old = peerOf(cluster, 1);
      var moved = "127.0.0.1:" + FreePorts.take(1);
      edit(cluster, 1, text -> text.replace(old, moved));
      cluster.restart(1);
      // The joined node may have a vote by now.
      cluster.awaitLive(1);
      var log = newDir.resolve("node.log");
      DevCluster.await(
          "it has been refused",
          () -> !isUp(cluster, joined) && read(log).contains("a copy of the cluster"));

      assertThat(isUp(cluster, joined)).isFalse();

      cluster.stop(joined);
      edit(cluster, joined, text -> text.replace(old, moved));
      cluster.restart(joined);
      DevCluster.await("both have moved, and link again", () -> isUp(cluster, joined));
    }
  }

  /** Its settings are those of a copy of node 1 that runs while the original is stopped. */
  @Test
  void aFounderThatKeepsTheOthersAddressesGetsNoLinkWithThem() throws Exception {
    try (var cluster = DevCluster.start(3, "--shards", "1")) {
      cluster.stop(1);
      var moved = "127.0.0.1:" + FreePorts.take(1);
      edit(cluster, 1, text -> text.replace(peerOf(cluster, 1), moved));
      cluster.restart(1);

      var log = cluster.nodeDir(2).resolve("node.log");
      DevCluster.await("node 2 has refused it", () -> read(log).contains("a copy of the cluster"));

      assertThat(isUp(cluster, 2, 1)).isFalse();
      assertThat(isUp(cluster, 2, 3)).isTrue();
    }
  }

  /** Each of the two answers where the other has it, like a copy's node that took a free port. */
  @ParameterizedTest
  @CsvSource({"1, false", "3, true", "3, false"})
  void aNodeThatHasTheFirstFounderElsewhereGetsNoLinkWithAThird(int founders, boolean endpointToo)
      throws Exception {
    try (var cluster = DevCluster.start(founders, "--shards", "1")) {
      while (cluster.ids().size() < 3) cluster.join(newDir.resolve("n" + cluster.ids().size()));
      DevCluster.await("they have met", () -> isUp(cluster, 3, 2) && isUp(cluster, 2, 3));
      cluster.stop(2);
      cluster.stop(1);
      var moved = "127.0.0.1:" + FreePorts.take(1);
      edit(cluster, 2, text -> text.replace(peerOf(cluster, 1), moved));
      if (endpointToo)
        edit(cluster, 2, text -> text.replace(cluster.endpoint(1).toString(), "http://new1:9324"));
      cluster.restart(2);

      var log = cluster.nodeDir(3).resolve("node.log");
      var other = cluster.nodeDir(2).resolve("node.log");
      DevCluster.await(
          "one has refused the other",
          () ->
              read(log).contains("node 2 has a founder")
                  || read(other).contains("node 3 has a founder"));

      assertThat(isUp(cluster, 3, 2)).isFalse();
    }
  }

  /** The other name for node 1 stands for a proxy. */
  @Test
  void aProxyIsTakenUpOnceTheNodeHasForgottenItsFirstAddresses() throws Exception {
    try (var cluster = DevCluster.start(3, "--shards", "1")) {
      cluster.stop(2);
      var direct = peerOf(cluster, 1);
      edit(cluster, 2, text -> text.replace(direct, direct.replace("127.0.0.1", "localhost")));
      Files.delete(cluster.nodeDir(2).resolve("data/founders"));

      for (int start = 0; start < 2; start++) {
        cluster.restart(2);
        cluster.awaitReady(2);
        DevCluster.await("it reaches both", () -> isUp(cluster, 2, 1) && isUp(cluster, 2, 3));
        cluster.stop(2);
      }
    }
  }

  @Test
  void aFounderThatMovesIsLinkedWithoutARestartOfItsPeers() throws Exception {
    try (var cluster = DevCluster.start(3, "--shards", "1")) {
      cluster.stop(1);
      var moved = "127.0.0.1:" + FreePorts.take(1);
      for (int node : cluster.ids())
        edit(cluster, node, text -> text.replace(peerOf(cluster, 1), moved));
      cluster.restart(1);

      DevCluster.await("both reach it", () -> isUp(cluster, 2, 1) && isUp(cluster, 3, 1));

      assertThat(nodeIn("ListNodes", cluster, 2, 1).path("peer").asString()).isEqualTo(moved);
    }
  }

  @Test
  void aRemovedNodeIsToldSoThoughAFounderHasMovedSince() throws Exception {
    try (var cluster = DevCluster.start(3, "--shards", "1")) {
      int removed = cluster.join(newDir);
      cluster.tideq("nodes", "drain", "" + removed, "--wait");
      cluster.kill(removed);
      cluster.admin("RemoveNode", Map.of("id", removed));
      cluster.stop(1);
      var moved = "127.0.0.1:" + FreePorts.take(1);
      var endpoint = "localhost:" + cluster.endpoint(1).getPort();
      for (int node = 1; node <= 3; node++)
        edit(
            cluster,
            node,
            text ->
                text.replace(peerOf(cluster, 1), moved)
                    .replace("http://" + cluster.endpoint(1).getAuthority(), "http://" + endpoint));
      cluster.restart(1);
      DevCluster.await("both reach it", () -> isUp(cluster, 2, 1) && isUp(cluster, 3, 1));

      var node =
          new ProcessBuilder(DevCluster.LAUNCHER.toString(), "node", "--dir", newDir.toString())
              .redirectErrorStream(true)
              .redirectOutput(newDir.resolve("node.log").toFile())
              .start();
      try {
        assertThat(node.onExit()).succeedsWithin(Duration.ofSeconds(20));
        assertThat(node.exitValue()).isEqualTo(78);
      } finally {
        node.destroyForcibly().waitFor();
      }
    }
  }

  /** Nobody has edited founding.yaml. In a copy of a cluster, that names the original. */
  @Test
  void aNodeJoinsWhereTheFoundersAreNowAndNotWhereTheyBegan() throws Exception {
    try (var cluster = DevCluster.start(1, "--shards", "1")) {
      cluster.stop(1);
      var moved = "127.0.0.1:" + FreePorts.take(1);
      edit(cluster, 1, text -> text.replace(peerOf(cluster, 1), moved));
      cluster.restart(1);
      cluster.awaitReady(1);

      int joined = cluster.join(newDir);

      assertThat(newDir.resolve("node.yaml"))
          .content()
          .contains(moved)
          .doesNotContain(peerOf(cluster, 1));
      DevCluster.await("they link", () -> isUp(cluster, joined));
    }
  }

  @Test
  void aNodeJoinsWhereARemovedFounderWasLastAndNotWhereItBegan() throws Exception {
    try (var cluster = DevCluster.start(1, "--shards", "1")) {
      cluster.stop(1);
      var began = peerOf(cluster, 1);
      var moved = "127.0.0.1:" + FreePorts.take(1);
      edit(cluster, 1, text -> text.replace(began, moved));
      cluster.restart(1);
      cluster.awaitReady(1);
      for (var name : List.of("a2", "a3", "a4")) cluster.join(newDir.resolve(name));
      cluster.tideq("nodes", "drain", "1", "--wait");
      cluster.kill(1);
      cluster.tideq("nodes", "remove", "1");

      var dir = newDir.resolve("b");
      cluster.tideq("join", "127.0.0.1", "--port", "" + FreePorts.take(1), "--dir", "" + dir);

      assertThat(dir.resolve("node.yaml")).content().contains(moved).doesNotContain(began);
    }
  }

  @Test
  void joinedNodesThatHaveMovedReachEachOther() throws Exception {
    try (var cluster = DevCluster.start(1, "--shards", "1")) {
      int first = cluster.join(newDir.resolve("a"));
      int second = cluster.join(newDir.resolve("b"));
      var moves =
          Map.of(first, "127.0.0.1:" + FreePorts.take(1), second, "127.0.0.1:" + FreePorts.take(1));
      var setting = new StringBuilder("\nmovedNodes:\n");
      moves.forEach((node, peer) ->
          setting.append(
              "  - {id: %d, peer: \"%s\", endpoint: \"http://new%1$d:9324\"}%n"
                  .formatted(node, peer)));

      for (int node : moves.keySet()) cluster.stop(node);
      edit(cluster, 1, text -> text + setting);
      for (int node : moves.keySet()) {
        var old = peerOf(cluster, node);
        edit(cluster, node, text -> text.replace(old, moves.get(node)) + setting);
        cluster.restart(node);
      }
      cluster.awaitReady(first);
      cluster.awaitReady(second);

      cluster.stop(1);

      assertThat(isUp(cluster, first, second)).isTrue();
      assertThat(nodeIn("ListNodes", cluster, first, second).path("peer").asString())
          .isEqualTo(moves.get(second));
      assertThat(nodeIn("ListNodes", cluster, first, second).path("endpoint").asString())
          .isEqualTo("http://new" + second + ":9324");
    }
  }

  @Test
  void aFounderThatWasOnceDrainedIsShownWhereItsSettingsPutIt() throws Exception {
    try (var cluster = DevCluster.start(4, "--shards", "1")) {
      cluster.admin("DrainNode", Map.of("id", 4));
      cluster.stop(1);
      edit(cluster, 1, text -> text.replace(cluster.endpoint(4).toString(), "http://new4:9324"));
      cluster.restart(1);
      cluster.awaitReady(1);

      var shown = nodeIn("ListNodes", cluster, 1, 4);

      assertThat(shown.path("role").asString()).isEqualToIgnoringCase("draining");
      assertThat(shown.path("endpoint").asString()).isEqualTo("http://new4:9324");
    }
  }

  private static String read(Path file) {
    try {
      return Files.readString(file);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static String peerOf(DevCluster cluster, int node) {
    return "127.0.0.1:" + (cluster.endpoint(node).getPort() + 1_000);
  }

  private static void edit(DevCluster cluster, int node, UnaryOperator<String> change)
      throws IOException {
    var file = cluster.nodeDir(node).resolve("node.yaml");
    Files.writeString(file, change.apply(Files.readString(file)));
  }

  private static boolean isUp(DevCluster cluster, int node) {
    return isUp(cluster, 1, node);
  }

  private static boolean isUp(DevCluster cluster, int asked, int node) {
    return nodeIn("Status", cluster, asked, node).path("up").asBoolean(false);
  }

  private static JsonNode nodeIn(String action, DevCluster cluster, int asked, int node) {
    try (var client =
        new BlockingClient(
            cluster.file().withNodes(List.of(cluster.file().nodes().get(asked - 1))))) {
      return client
          .call(cluster.file().admin(), Actions.admin(action), Map.of())
          .path("nodes")
          .valueStream()
          .filter(each -> each.path("id").asInt() == node)
          .findAny()
          .orElse(MissingNode.getInstance());
    }
  }
}
