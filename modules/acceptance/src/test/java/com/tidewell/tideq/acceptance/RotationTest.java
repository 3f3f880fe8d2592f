package com.tidewell.tideq.acceptance;

import static com.tidewell.tideq.acceptance.DevCluster.await;
import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.tidewell.tideq.client.Actions;
import com.tidewell.tideq.client.BlockingClient;
import com.tidewell.tideq.client.Call;
import com.tidewell.tideq.client.CallFailedException;
import com.tidewell.tideq.client.ClusterFile;
import com.tidewell.tideq.client.Credentials;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.CertificateFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** An operator replaces the cluster's own credentials. */
@Timeout(300)
class RotationTest {
  @TempDir private Path oldDir;
  @TempDir private Path newDir;

  @Test
  void aRotatedAdminKeyAndItsMetricsTokenStopWorkingForGood() throws Exception {
    try (var cluster = DevCluster.start(3, "--shards", "2")) {
      var founding = cluster.file().admin();
      String oldToken = cluster.tideq("metrics-token").path("token").asString();

      var oldFile = Files.copy(cluster.clusterFile(), oldDir.resolve("cluster.json"));
      cluster.tideq("admin-key", "rotate");
      var second = ClusterFile.read(cluster.clusterFile()).admin();
      assertThat(errorOf(cluster, 2, founding)).as("during its grace").isEmpty();
      cluster.tideq("admin-key", "rotate", "--grace-seconds", "0");
      var third = ClusterFile.read(cluster.clusterFile()).admin();
      cluster.kill(3);
      cluster.restart(3);

      for (int node : cluster.ids()) {
        cluster.awaitReady(node);
        await("the second key is refused", () -> !errorOf(cluster, node, second).isEmpty());
        assertThat(errorOf(cluster, node, founding)).isEqualTo("InvalidClientTokenId");
        assertThat(errorOf(cluster, node, third)).isEmpty();
      }

      assertThat(Program.run(DevCluster.LAUNCHER, "--cluster", oldFile, "status").fails())
          .contains("before 'tideq admin-key rotate'");
      assertThat(scrape(cluster, oldToken)).isEqualTo(401);
      assertThat(scrape(cluster, cluster.tideq("metrics-token").path("token").asString()))
          .isEqualTo(200);
      assertThat(Files.readString(cluster.nodeDir(1).resolve("node.log")))
          .contains("\"CreateAdminKey\"", "\"ExpireOtherAdminKeys\"", third.accessKey())
          .doesNotContain(third.secretKey());
      assertThat(cluster.join(newDir)).as("founding.yaml still fits").isEqualTo(4);
    }
  }

  @Test
  void aNewAuthorityTakesOverWithoutAnOutageAndShutsAnOldCertificateOut() throws Exception {
    try (var cluster = DevCluster.start(3, "--tls", "--shards", "2")) {
      var issued = newDir.resolve("issued");
      cluster.tideq("certificates", "issue", "--dir", issued.toString());
      cluster.rereadFile();
      var stolen = Files.createDirectory(newDir.resolve("stolen"));
      copyIdentity(tlsOf(cluster, 3), stolen);

      trustInTurn(cluster, issued.resolve("both.pem"));
      for (int node : cluster.ids())
        copyIdentity(issued.resolve("node" + node).resolve("tls"), tlsOf(cluster, node));
      for (int node : cluster.ids()) awaitInLog(cluster, node, "node.pem, valid until", 2);
      trustInTurn(cluster, issued.resolve("ca.pem"));

      cluster.kill(3);
      copyIdentity(stolen, tlsOf(cluster, 3));
      cluster.restart(3);
      awaitInLog(cluster, 3, "listens for clients", 4);
      assertThat(cluster.tideq("status").path("nodes").findValues("up"))
          .map(JsonNode::asBoolean)
          .containsExactly(true, true, false);
    }
  }

  @Test
  void aLossIsAcceptedThoughItsSurvivorMissedTheAdminKeysRotation() throws Exception {
    try (var cluster = DevCluster.start(3, "--shards", "1")) {
      cluster.tideq("admin-key", "rotate", "--grace-seconds", "0");
      var known = ClusterFile.read(cluster.clusterFile()).admin();
      assertThat(errorOf(cluster, 3, known)).isEmpty();
      cluster.stop(3);
      cluster.tideq("admin-key", "rotate", "--gone", "3");
      for (int node : List.of(1, 2)) {
        cluster.kill(node);
        MoreFiles.deleteRecursively(
            cluster.nodeDir(node).resolve("data"), RecursiveDeleteOption.ALLOW_INSECURE);
      }
      cluster.restart(3);
      cluster.awaitLive(3);

      var accepted =
          cluster.run(
              "shard", "accept-loss", "catalog", "--gone", "1,2", "--node-count=3", "--yes");

      accepted.succeeds();
      assertThat(accepted.errors()).contains(known.accessKey(), "admin-key rotate");
    }
  }

  @Test
  void todaysClusterFileWorksOnAColdCopyFromBeforeARotation() throws Exception {
    try (var cluster = DevCluster.start(1, "--shards", "1")) {
      var data = cluster.nodeDir(1).resolve("data");
      var cold = data.resolveSibling("cold");
      cluster.stop(1);
      Program.run("cp", "-a", data, cold).succeeds();
      cluster.restart(1);
      cluster.awaitReady(1);
      cluster.tideq("admin-key", "rotate", "--grace-seconds", "0");
      cluster.kill(1);
      Files.move(data, data.resolveSibling("undone"));
      Files.move(cold, data);
      cluster.restart(1);
      cluster.awaitReady(1);

      cluster.tideq("admin-key", "rotate", "--grace-seconds", "0");

      assertThat(errorOf(cluster, 1, ClusterFile.read(cluster.clusterFile()).admin())).isEmpty();
      await(
          "the copy's key is refused",
          () -> !errorOf(cluster, 1, cluster.file().admin()).isEmpty());
    }
  }

  @Test
  void noMasterKeyIsAddedToAFileThatLacksOneOfTheClusters() throws Exception {
    try (var cluster = DevCluster.start(1, "--shards", "1")) {
      String inUse = cluster.tideq("encryption", "new-key").path("keyId").asString();
      cluster.tideq("encryption", "use", inUse);
      var handedOn = Files.copy(cluster.clusterFile(), newDir.resolve("cluster.json"));

      var refused =
          Program.run(DevCluster.LAUNCHER, "--cluster", handedOn, "encryption", "new-key");

      assertThat(refused.fails()).contains(inUse);
      assertThat(newDir.resolve("master-keys")).doesNotExist();
      cluster.tideq("encryption", "new-key");
    }
  }

  @Test
  void aCertificateThatLacksItsNodesNewHostIsReportedAndMadeAgain() throws Exception {
    try (var cluster = DevCluster.start(3, "--tls", "--shards", "1")) {
      String port = ":" + cluster.endpoint(2).getPort();
      cluster.kill(2);
      var files = new ArrayList<>(List.of(cluster.clusterFile()));
      for (int node : cluster.ids()) files.add(cluster.nodeDir(node).resolve("node.yaml"));
      for (var file : files)
        Files.writeString(
            file, Files.readString(file).replace("127.0.0.1" + port, "127.0.0.2" + port));
      cluster.restart(2);
      awaitInLog(cluster, 2, "listens for clients", 2);
      await(
          "all are up",
          () ->
              cluster.admin("Status", Map.of()).path("nodes").findValues("up").stream()
                  .allMatch(JsonNode::asBoolean));
      assertThat(cluster.tideq("status").path("problems").toString())
          .contains("certificates renew 2");

      var issued = newDir.resolve("issued");
      cluster.tideq("certificates", "issue", "--dir", issued.toString());
      try (var pem = Files.newInputStream(issued.resolve("node2/tls/node.pem"))) {
        assertThat(CertificateFactory.getInstance("X.509").generateCertificate(pem).toString())
            .contains("127.0.0.2");
      }

      var renewed = newDir.resolve("renewed");
      cluster.tideq("certificates", "renew", "2", "--dir", renewed.toString());
      copyIdentity(renewed.resolve("tls"), tlsOf(cluster, 2));
      try (var client =
          new BlockingClient(
              List.of(URI.create("https://127.0.0.2" + port)),
              cluster.file().trust(),
              Call.DEFAULT_TIMEOUT)) {
        var info = client.insist(cluster.file().admin(), Actions.admin("NodeInfo"), Map.of());
        assertThat(info.path("id").asInt()).isEqualTo(2);
      }
      assertThat(cluster.tideq("status").path("problems").toString()).doesNotContain("certificate");
    }
  }

  /** Each node must be able to send, which takes a majority, as soon as it is back. */
  private static void trustInTurn(DevCluster cluster, Path authorities) throws Exception {
    for (int node : cluster.ids()) {
      Files.copy(authorities, tlsOf(cluster, node).resolve("ca.pem"), REPLACE_EXISTING);
      cluster.kill(node);
      cluster.restart(node);
      cluster.awaitReady(node);
      try (var sqs = cluster.sdk(node).build()) {
        String url = sqs.createQueue(queue -> queue.queueName("jobs")).queueUrl();
        sqs.sendMessage(send -> send.queueUrl(url).messageBody("job"));
      }
    }
  }

  private static void copyIdentity(Path from, Path to) throws IOException {
    for (String name : List.of("node.pem", "node-key.pem"))
      Files.copy(from.resolve(name), to.resolve(name), REPLACE_EXISTING);
  }

  private static Path tlsOf(DevCluster cluster, int node) {
    return cluster.nodeDir(node).resolve("tls");
  }

  private static void awaitInLog(DevCluster cluster, int node, String text, int times)
      throws InterruptedException {
    var log = cluster.nodeDir(node).resolve("node.log");
    await(
        "node " + node + " logs '" + text + "'",
        () -> {
          try (var lines = Files.lines(log)) {
            return lines.filter(line -> line.contains(text)).count() >= times;
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        });
  }

  private static String errorOf(DevCluster cluster, int node, Credentials key) {
    try (var client = new BlockingClient(List.of(cluster.endpoint(node)))) {
      client.call(key, Actions.admin("NodeInfo"), Map.of());
      return "";
    } catch (CallFailedException e) {
      return e.errorCode();
    }
  }

  private static int scrape(DevCluster cluster, String token) {
    return cluster.get(1, "/metrics/queues", token).join().statusCode();
  }
}
