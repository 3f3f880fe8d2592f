package com.tidewell.tideq.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import com.tidewell.tideq.simkit.KnownBug;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** An encrypted body that has rotted on all three disks. */
class LostBodyTest {
  private static final int DOOMED_BYTES = 20_000;

  /** See docs/internals/storage-format.md. */
  private static final int RECORD_HEADER_BYTES = 16;

  private static final int STREAM_OF_SHARD_0 = 1;

  @Test
  void deletingLostMessagesTakesThatOneAndNoOther() throws Exception {
    try (var cluster = DevCluster.start(3, "--shards", "1");
        var owner = new Tenant(cluster)) {
      String url = owner.createQueue("jobs");
      for (String body : List.of("before", doomed(), "after")) owner.send(url, body);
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

  @Test
  void aSalvageReadsWhatWaitsBehindItInATopic(@TempDir Path to) throws Exception {
    salvageBehindADamagedBody(1, to);
  }

  @Test
  @KnownBug("Salvage leaves out what waits in a topic behind a damaged body")
  void andSoDoesOneOfANodeThatHadPeers(@TempDir Path to) throws Exception {
    salvageBehindADamagedBody(3, to);
  }

  private static void salvageBehindADamagedBody(int nodes, Path to) throws Exception {
    try (var cluster = DevCluster.start(nodes, "--shards", "1");
        var partner = new Tenant(cluster)) {
      String topic = "arn:aws:sns:us-east-1:%s:events".formatted(cluster.file().accountId());
      partner.createQueue(
          "jobs",
          "Policy",
          """
          {"Statement": [{"Effect": "Allow", "Principal": {"Service": "sns.amazonaws.com"},
            "Action": "sqs:SendMessage", "Condition": {"ArnEquals": {"aws:SourceArn": "%s"}}}]}
          """
              .formatted(topic));
      cluster.tideq("topic", "create", "events");
      cluster.tideq("topic", "subscribe", "events", partner.arn("jobs"), "--raw");
      cluster.admin("SuspendTenant", Map.of("name", partner.name()));
      for (String body : List.of("before", doomed(), "after"))
        cluster.tideq("publish", "events", body);
      for (int node : cluster.ids()) cluster.stop(node);
      rot(cluster.nodeDir(1).resolve("data/log"));

      var port = "--port=" + FreePorts.take(3);
      var salvage =
          cluster.run("salvage", cluster.nodeDir(1), "--to", to, port, "--stand-in-mb=256");

      assertThat(salvage.fails()).contains("The bodies of 1 messages are damaged");
      assertThat(to.resolve("node1/messages/" + partner.name() + "/jobs.jsonl"))
          .content()
          .contains("before", "after");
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

  /** However it is compressed and encrypted, its record is known by its size. */
  private static String doomed() {
    var noise = new byte[DOOMED_BYTES];
    new SplittableRandom(1).nextBytes(noise);
    return Base64.getEncoder().encodeToString(noise);
  }

  private static void rot(Path log) throws IOException {
    int copies = 0;
    try (var segments = Files.newDirectoryStream(log)) {
      for (Path segment : segments) {
        var bytes = ByteBuffer.wrap(Files.readAllBytes(segment));
        try (var file = new RandomAccessFile(segment.toFile(), "rw")) {
          for (int at = 0; at < bytes.limit() - DOOMED_BYTES; at++) {
            if (!beginsTheDoomedRecord(bytes, at)) continue;
            int middle = at + DOOMED_BYTES / 2;
            file.seek(middle);
            file.write(bytes.get(middle) ^ 1);
            copies++;
          }
        }
      }
    }
    assertThat(copies).as("copies of the body in %s", log).isPositive();
  }

  private static boolean beginsTheDoomedRecord(ByteBuffer log, int at) {
    if (log.getInt(at + 8) != STREAM_OF_SHARD_0) return false;
    int headBytes = log.getInt(at + 12);
    int bodyBytes = log.getInt(at + 4) - RECORD_HEADER_BYTES - headBytes;
    return headBytes > 0
        && headBytes < 256
        && bodyBytes > DOOMED_BYTES
        && bodyBytes < 2 * DOOMED_BYTES;
  }
}
