package com.tidewell.tideq.acceptance;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** A body that has rotted on all three disks. */
class LostBodyTest {
  private static final String DOOMED = "the load that rots";

  @Test
  void deletingLostMessagesTakesThatOneAndNoOther() throws Exception {
    try (var cluster = DevCluster.start(3, "--shards", "1");
        var owner = new Tenant(cluster)) {
      // The damage is aimed by the body's text.
      String url = owner.createQueue("jobs", "SqsManagedSseEnabled", "false");
      for (String body : List.of("before", DOOMED, "after")) owner.send(url, body);
      cluster.run("shard", "verify", "0").succeeds();

      // An orderly stop leaves the damage below a checkpoint, where a start does not look.
      for (int node : cluster.ids()) cluster.stop(node);
      for (int node : cluster.ids()) {
        rot(cluster.nodeDir(node).resolve("data/log"));
        cluster.restart(node);
      }
      for (int node : cluster.ids()) cluster.awaitReady(node);
      cluster.run("shard", "verify", "0").fails();
      DevCluster.await(
          "every replica knows that the body is lost",
          () -> lostBodies(cluster).equals(List.of(1, 1, 1)));

      assertThat(cluster.run("shard", "delete-lost", "0", "--yes").succeeds())
          .endsWith("deleted: 1");

      assertThat(owner.counts(url)).containsExactly(2, 0, 0);
      assertThat(List.of(owner.take(url).body(), owner.take(url).body()))
          .containsExactly("before", "after");
    }
  }

  private static List<Integer> lostBodies(DevCluster cluster) {
    return cluster
        .admin("Status", Map.of())
        .at("/shards/0/stream")
        .findValues("lostBodies")
        .stream()
        .map(JsonNode::asInt)
        .toList();
  }

  private static void rot(Path log) throws IOException {
    int copies = 0;
    try (var segments = Files.newDirectoryStream(log)) {
      for (Path segment : segments) {
        String bytes = Files.readString(segment, ISO_8859_1);
        try (var file = new RandomAccessFile(segment.toFile(), "rw")) {
          for (int at = bytes.indexOf(DOOMED); at >= 0; at = bytes.indexOf(DOOMED, at + 1)) {
            file.seek(at);
            file.write('T');
            copies++;
          }
        }
      }
    }
    assertThat(copies).as("copies of the body in %s", log).isPositive();
  }
}
